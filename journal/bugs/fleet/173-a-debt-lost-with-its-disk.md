# Bug 173: a loss that only a gap had shown was forgotten with the disk

**How it showed.** A branch acknowledged batches while it was cut off, and was rolled back. A producer's gap showed the loss, and the coordinator listed the branch as `behind`.
The disk went back again before any replay, and the same coordinator counted it in an exact answer.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** A standing said only that the branch was behind, and not what it owed. So only the branch's disk had that.

**Fix.**

- A standing names the branch's debts, 8 KiB at a time, until a request confirms them. The coordinator raises the mark by them in the standing's epoch, so an acceptance forgives them like any other progress.
  They include debts that a failing disk could not log, and the doubt about a producer that had only asked for its number.
- A gap starts a run. Numbers alone would not do: a producer that has had its 409 may replay into the next old disk, which then sees no gap and has all that the mark has.
  That disk does not hold the run, so it is told of the loss, gives up its windows, and waits for its other producers.
- Only coordinators make calls, and they poll every 5 s. So the link has a new frame, the knock, with which a branch asks for a poll at once.

Three holes in that were mended afterwards:

- A tip names only a few earlier runs, so the gaps of several producers between two polls made the disk look like another. Answers that were kept for `max_age` then outlived the finding of the loss.
  Only a disk that does not hold the counted snapshot now passes for another. Test: `fleet.TestALossThatManyGapsShowAtOnceIsASetback`.
  That at first dropped the kept answers needlessly if a new disk had its replay before it dialled, which failed a test now and then. The connection now remembers that it is of another disk (`e2e.TestALossAtANewDiskLeavesTheOldDisksAnswerKept`).
- A branch that was stopped just after a gap did not wait to show its debt. Test: `branch.TestABranchShowsItsDebtsBeforeItStops`.
- A debt for which a mark had no room was confirmed and dropped. The mark now has `~untraced` in its place, which only `accept-loss` ends. Test: `fleet.TestADebtThatAMarkHasNoRoomForStillBinds`.

**Test.** `test/e2e/disks_debts_test.go`, `branch/news_test.go`, `fleet/debts_test.go`. `fleet.TestStories` now holds every disk to each gap that a coordinator was shown.

**Cost.** If an old disk shows a gap and the right disk is then put back, that cannot be told from a replay into a copy. It loses its windows since the two parted, and waits for its producers.
A mistaken gap can no longer be undone by putting back a copy: send those batches, or accept the loss.
A gap that is seen while the branch is cut off still goes with the disk, since no other node has it. That is [bug 20](../store/020-an-old-disk-counted-too-soon.md).
