# Bug 1859: the oldest midnight goes during a question

**How it showed.** `last=35d` was under way at midnight UTC, and listed a healthy branch as not keeping the window.

**Found by** a model testing the fix of bug 1807.

**Cause.** A branch keeps a spare step and a spare hour for such a question, but no spare day.

**Fix.** It keeps one. Baselines before the horizon still go, whatever is spare. So this does not help a question on the very first day of a retention, which was not tried.

**Test.** `store.TestTheOldestMidnightServesAQuestionFromJustBeforeTheNext` and `TestASpareMidnightIsKept`.
