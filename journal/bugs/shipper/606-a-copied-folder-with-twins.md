# Bug 606: A log with a twin counted twice after its folder was copied

**How it showed.** 20 equal requests, a rotation, and 12 more in that second. The shipper was stopped, and the folder replaced by a copy from `cp -r`. The exact answer had 45 of 33.

**Found by** a tester, with real programs. The fix of [bug 580](580-equal-requests-around-a-rotation.md) caused it.

**Cause.** The live file's stretch was also wholly in its twin. With a new inode it seemed to have left the live file, which was then read from its start.

**Fix.** The last live stretch is not the twin's if another rotated stretch is.

**Test.** `ship.TestACopiedFolderWithTwinsDoesNotCountTwice`.

**Cost.** The shipper doubts the copied live file, as it did before that fix.

**What the next tester found.** If the log was also rotated before the shipper came back, the comparison of two rotated twins did the same, with 77 of 65. It now has the same rule (`TestACopiedFolderWithTwinsThatIsRotatedDoesNotCountTwice`).
That comparison also unpacked the start of every newer archive at each look, if one old file was not compressed: up to 83% of a core with bzip2. It now reads only those whose stretch fits. That has no test.

**Tests that are gone.** Commit `540b1430` took out all that this entry names.
