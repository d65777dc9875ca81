# Bug 160: a start on a full disk showed a batch that a power loss could undo

**How it showed.** `TestPowerLoss` failed now and then, as with `-seed 300205`: a sync failed, the branch restarted with no room, a snapshot had the refused batch, and a power loss took it.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** Entries after the witness might have been acknowledged, so a start served them even if it had no room to make them last.

**Fix.** The witness is now synced first ([bug 13](013-the-last-batch-damaged.md)), so they were not acknowledged. With no room, the start recovers again without them. The first duplicate after a start waits for a new segment, so that no acknowledgement rests on a witness that is only in the page cache. In a segment of an older format, or with a bad copy of its witness, they may have been acknowledged. They stay, and the branch is behind until they have been copied.

An earlier start may have shown a batch by a witness that was only in the page cache. So each start writes and syncs that witness again.

If that write fails too, it starts a new segment, whose head does as well. If it cannot, the branch is behind until a write succeeds, so no answer counts that batch, and a backup can still be made. After a boot none of this is needed, since all that can be read is on the disk. Where the system does not name its boots, no start counts as one here.

**Test.** `store.TestAStartOnAFullDiskShowsNoBatchThatAPowerLossWouldUndo`, `TestABatchThatAStartHasShownOutlivesAPowerLossAndAFullDisk`, `TestABatchThatAStartHasShownOnAFailingDiskOutlivesAPowerLossAndAFullDisk`, `TestABranchThatCannotMakeSureOfItsLastBatchIsNotCountedUntilItCan`, `TestABatchThatMayBeOnlyInThePageCacheIsNotCountedOnAFullDisk`, and that seed.

**Cost.** Each start takes one more sync, and one without room reads the folder twice. After a start on a full disk even a duplicate is refused. A branch that restarts on a disk that has turned read-only is missing from answers until the machine boots. So is one that was killed in a write and is upgraded on a full disk, until it has room.
