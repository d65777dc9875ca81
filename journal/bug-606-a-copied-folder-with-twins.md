# Bug 606: A log with a twin counted twice after its folder was copied

**How it showed.** 20 equal requests, a rotation, and 12 more in that second. The shipper was stopped, and the folder replaced by a copy from `cp -r`. The exact answer had 45 of 33.

**Found by** a tester, with real programs. The fix of [bug 580](bug-580-equal-requests-around-a-rotation.md) caused it.

**Cause.** The live file's stretch was also wholly in its twin. With a new inode it seemed to have left the live file, which was then read from its start.

**Fix.** The last live stretch is not the twin's if another rotated stretch is.

**Test.** `ship.TestACopiedFolderWithTwinsDoesNotCountTwice`.

**Cost.** The shipper doubts the copied live file, as it did before that fix.
