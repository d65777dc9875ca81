# Bug 1901: a copy of lines that were never read was ignored

**How it showed.** The log is empty at one look. Before the next, as while the shipper is paused, it is written, rotated by `copytruncate`, and written again. The copy's 100 lines never counted, and there was no gap.

**Found by** a model that ran the tests of `bae4d86b` on today's follower.

**Cause.** An empty file has no bytes that could show a truncation. A new rotated file passed for a copy unless it ended later than every known file, and the live one was later still.

**Fix.** A file whose lines fall between those of the known files is no copy either. It is counted, with a gap.

**Test.** The case 1901 of `ship.TestAnOddHistoryCountsNothingTwiceAndHidesNoLoss`.

**Cost, and what is left.** An archive that a person puts back between two known files, and that was never read, now counts with a gap. A copy that is older than every known line is still ignored, and so is one that starts with the live file's first line. That, and a truncation with no copy, are in `TestSomeChangesLeaveTheBytesOfHonestTraffic`. Rotated names are checked every 10 s.
