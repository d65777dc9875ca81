# Bug 72: a small TPUT question waited for minutes

**How it showed.** Beside twelve large TPUT questions, one for a single item took 2 min 17 s in the simulation.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** TPUT's messages ignore the share, so they filled a link's queue, and left it in the order in which they had come.

**Fix.** TPUT's calls send a packet each in turn. The question now takes 6 s.

**Test.** `TestASmallTPUTQuestionPassesAnotherAskersLargeOnes`.

**Cost.** Large TPUT questions that come together end together, and their requests yield to other questions' pages.
