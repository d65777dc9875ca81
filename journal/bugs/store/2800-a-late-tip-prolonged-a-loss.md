# Bug 2800: a late tip made a replayed loss last until it came

**How it showed.** `TestFleetKeepsItsPromises` broke `window-bounded` with seed 17623715 ([check 2510](../../checks/2510-testing-the-last-mends.md#tests-that-failed)). After etcd had gone back, a branch was `behind` for 76 ms. It then refused every window with that moment.

**Found by** logging each adoption. Three more runs of that seed passed. But one of two runs with fewer kinds of fault broke the promise 7 times, in the same way:

```
treetop lab check --branches 6 --coordinators 2 --only wipe,roll-back,kill --links 20000kbps/40ms --faults 60 --answers 100 --seed 135158293
```

The branch's last repair ended at 31 s. etcd went back at 38.3 s, and both coordinators took from it the tip of a disk that had been lost before any that the branch knew of. They called the branch `behind` for 45 ms, which is the round trip that tells it of a tip.
The record of seed 17623715 is gone, so we infer from the likeness that it was the same.

**Cause.** The branch itself was never behind, so the guess of check 2510, a doubt with a batch inside it, was wrong. It had every batch of the tip. But it knew nothing of that tip's runs, so it recorded a loss from where the lineages had parted, and a loss ended when it was recorded.
A tip is unknown in many ways: the note went with the disk, a producer showed the loss before any mark, two disks were lost in turn, or another coordinator had seen a later batch.

**Options.**

| Option | Outcome |
| --- | --- |
| Send the points that a mark's tip has held, so that the branch knows more runs | Not built. It is a third list after [970](970-a-second-loss.md) and [1206](1206-a-mark-from-64-restarts-ago.md), and serves only one of those ways |
| Drop every loss in which no batch was replayed | Not built. A copy or a restore has a true hole in its time. Its producers may have gone back with it, or another disk may have written batches off. Windows that are refused today would be exact and wrong |
| Go by the time at which a claim's last batch arrived | Not built. A replay has no such time, and those that are kept do not follow a corrected clock |
| Remember each producer's last batch at the end of the last loss | Chosen |

**Fix.** A tip is *late* if it claims no batch after those. It can move the start of the loss, and leaves the end. If the loss covers it already, coordinators keep their reports too.
The branch still waits for any producer that it has not heard since its start, since the tip may be from early in the life of a later disk. If that wait shows nothing missing, the old end stands, and nothing is written off.

The loss still ends now if anything may have been lost since:

- a batch is owed, the folder is found to be a copy, or a person accepts the wait;
- a batch that may be a replay comes during the wait, or has come since the repair and the branch has been restarted;
- the mark knows of an acceptance that this disk does not, since no tip claims what was written off;
- the tip's claims do not add up to its `seq`.

**Tests.** `store.TestALateTipLeavesTheWindowsSinceTheReplayWhole`, `TestADoubtFromALateTipLeavesNoLossIfNothingWasMissing`, `TestALateTipStillMovesTheStartOfALoss` and `branch.TestAnOldMarkIsANewLossOnlyIfAnotherDiskHasAcceptedOne` fail without it. `store.TestALateTipHidesNoLaterLoss` has the list above.
With the fix, both seeds passed. So did 31 fresh seeds of that test, and 28 of the command above. The bug is rare in the first, so those runs say little by themselves.

**Cost, and what is left.** After a loss the manifest has one more number for each producer. A loss that ended under format 9 has none.
A producer that does not call its batches new cannot show, after a restart, that its next batch is no replay. A tip whose claims are older than the digests that are kept cannot be compared, and needs `accept-loss`.
