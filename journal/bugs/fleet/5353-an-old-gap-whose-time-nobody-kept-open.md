# Bug 5353: a flaw that was told to 0.3.0, and whose time nobody kept

**Found by** the model that fixed [5350](5350-an-accepted-gap-in-a-stored-month-is-forgotten.md) and [5351](5351-a-later-gap-spoils-earlier-months.md), from reading.

**How it shows.** It takes a month that 0.3.0 stored, and a disk that never answers this release, because it died or its shop was removed.

| Afterwards, under 0.3.0 | The month |
| --- | --- |
| The shop told of a gap that touches no later period. That was never accepted, or the disk then died. | is `stored`, wrongly, as it was under 0.3.0 |
| Late lines of the month came in an hour that also has an accepted gap. | the same |
| A later period has late lines, or a gap that was never accepted, or a gap before the disk died. | is incomplete for good, though it may be whole |

**Cause.** 0.3.0 kept the times only of accepted gaps, and joined those with the loss of a disk, which covers all earlier time. Its entries have one flag for a gap and for late lines.

**What was tried.** In each row the entries and the accepted times are the same whether or not the flaw was in the month, so a rule that reads them must be wrong for one of the two. Doubting the first row would doubt the months of every lost disk and removed shop, and doubting the second would bring back 5351.
A removed shop's claims still say how far back its producers' flaws ever reached. That was not built: it dates no flaw, and a log that began with a gap reaches back without end.

**Test.** `TestAGapThatWasNeverAcceptedKeepsAnOldMonthInDoubt`, expected to fail.
