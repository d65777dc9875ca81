# Bug 1210: without the note, lost gaps and late lines left no trace

**How it showed.** As [bug 1205](1205-flaws-died-with-the-disk.md), on a machine that had lost its note too.

**Found by** the model that fixed that bug. It was shown by a test, and not on real processes.

**Cause.** A claim said nothing of the times that its batches had told of.

**Fix.** It has a *hindsight*: the producer's last batch that told of a time before the last placed one, and the furthest that any reached back. If that batch is written off, the loss begins so much earlier.
We also tried giving every loss that no note lists no beginning. `dead-machine-spoils-all-windows` and its control then fail: each replaced machine loses all its past windows.

**Test.** `TestAMarkShowsHowFarBackALostBatchReached`.

**Cost.** About 5 bytes in the claim of such a producer, or 15 if it has no origin. After one gap with no start, the loss of any later gap has no beginning either.
