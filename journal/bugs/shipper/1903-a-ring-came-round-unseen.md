# Bug 1903: a ring of files came round unseen

**How it showed.** `rotatelogs -n 4 access.log` empties a rotated file and writes to it. Those lines did not count, and were no gap, until the file was written again.

**Found by** a model that ran the tests of `bae4d86b` on today's follower.

**Cause.** The follower let go of a closed file that was rewritten, and noted its new size and time as known. So the search passed over it.

**Fix.** If the file now has lines from a time that was not read, the mark keeps the size and time at which it was read.
The first fix did so for every rewritten file. A model testing it found that a short copy which was masked in place then counted again after the next gap.

**Test.** The two cases 1903 of `ship.TestAnOddHistoryCountsNothingTwiceAndHidesNoLoss`.

**Cost.** A closed file that is rewritten is opened once more. `TestRealPipedLoggers` had lost this logger, and has it again.
