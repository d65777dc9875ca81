# Bug 1903: a ring of files came round unseen

**How it showed.** `rotatelogs -n 4 access.log` empties a rotated file and writes to it. Those lines did not count, and were no gap, until the file was written again.

**Found by** a model that ran the tests of `bae4d86b` on today's follower.

**Cause.** The follower let go of a closed file that was rewritten, and noted its new size and time as known. So the search passed over it.

**Fix.** The mark keeps the size and time at which the file was read.

**Test.** The case 1903 of `ship.TestAnOddHistoryCountsNothingTwiceAndHidesNoLoss`.

**Cost.** A closed file that is rewritten is opened once more. `TestRealPipedLoggers` had lost this logger, and has it again.
