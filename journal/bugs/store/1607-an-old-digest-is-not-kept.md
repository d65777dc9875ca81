# Bug 1607: a mark from over 16,384 batches ago is not compared

**How it shows.** A machine is reverted with its memory, and its producers with it. It meets only coordinators that lack its mark, and takes over 16,384 batches before one that has it returns. That tip then passes for an old one of its own.

**Found by** the model that fixed [bug 1208](1208-a-lost-machine-takes-its-evidence.md), as its limit.

**Why it stayed open.** That fix knows only the stretches that no coordinator saw. To tell this one apart takes a digest for every batch that was ever shown, which the manifest has no room for.

**What was tried.** We held no tip whose digest had left the trail. The marked test then passed. But `TestARestartForgetsNoTipThatWasShown` and `TestOnlyTipsThatWereShownAreHeldAfterALongTimeOutOfContact` failed: a sound branch was behind after any long cut. So it was undone.

| Not built | Why |
| --- | --- |
| The digests of the shown snapshots alone | A busy branch shows a new one in each reply. Any limit only moves this bug. |
| A new run at each hello, with the last seq that the old one showed | It would tell the two apart. But notes and tips keep only a few runs, so a flapping link would push out the evidence of other losses. |
| All digests, in a file of their own | This is left to try. It grows by 8 bytes with each batch, and must go into backups. |

**Fix.** The last of those. Each checkpoint writes a block file for every 16,384 batches that are complete, with 4 bytes of each digest, and the manifest drops no digest that is not in a file.
The state names the files, so backups, `verify` and the sweep needed almost no code. One file that is appended to would have needed its own recovery. A tip from before the trail costs one read of 4 kB.
`Snapshot.Show` and the record of what was shown are gone. What a folder of format 9 has recorded is still heeded.

- 1,024 files are kept, which is 64 MiB, or 194 days of a batch each second. A plain limit would leave a fast producer's branch behind after a long cut. So the limit counts back from the last agreement with a coordinator.
- A tip whose file has expired or is damaged is not held. That costs an `accept-loss`, and never a right answer.
- A damaged file would have failed every backup until it expired. A backup has a blank in its place.

**What is left.** Digests that format 9 had dropped before the upgrade. A tip from among them is held as before.

**Tests.** `store.TestARevertIsNoticedThoughAnotherCoordinatorHasSeenTheBatchesSince`, now also after a restart and a restore; those in `digestfiles_test.go`; and `TestAFolderOfFormat9KeepsItsEvidence`.
