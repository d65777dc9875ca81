# Bug 609: A missing number was forgotten if a rotation came within a minute

**How it showed.** An unread rotated file was deleted, and the shipper came back within a minute of the rotation. The log was rotated again within that minute. The exact answer had 34 of 134 requests, for good.

**Found by** a tester, with real programs.

**Cause.** The shipper waits a minute before it admits such a gap ([bug 474](474-a-file-deleted-out-of-turn.md)). It forgot the gap when the number was filled, though the gap had only moved up.

**Fix.** If the older files have moved and the next number is missing, the shipper waits on that one.

**Test.** `ship.TestAGapThatIsRotatedInItsFirstMinuteIsAdmitted`.

**Cost.** The sign comes a minute after the last such rotation. The gap is still forgotten if a look falls just while the older files are moved, or two rotations come between two looks. The older files have then changed, as in bug 474.

**Tests that are gone.** Commit `540b1430` took out `TestAGapThatIsRotatedInItsFirstMinuteIsAdmitted`.
