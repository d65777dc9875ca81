# Bug 897: lines that never reached a spool were no gap

**How it showed.** `spool-on-full-btrfs`, `spool-set-up-again-no-gap` and `replaced-spool-old-worker` gave exact answers without requests that the cache had logged nowhere, or to a deleted file.

**Found by** a model testing logs.

**Cause.** Each doubt was an event, though it lasts. A removal was reported once. A replacement's gap ended at the first new line. A reserve was trusted on file systems that copy on write.

**Fix.** A removed spool, and one with no reserve, stall the reader and are a break at both ends. Off ext4, XFS and tmpfs, a nearly full disk has no reserve; refusing those file systems would stop shops whose disks never fill. The reader watches a replaced file with inotify, and each write to it is a break.

**Test.** `spool.TestAFullDiskIsABreakWhereTheReserveDoesNotHold`, `TestASpoolThatWasOffIsABreakAtBothEnds` and `TestALateLineInAReplacedSpoolIsABreak`.

**Cost, and what is left.** A btrfs disk that fills and empties between two looks is not seen. Nor is an old worker's line if the shipper has restarted since the deletion.
