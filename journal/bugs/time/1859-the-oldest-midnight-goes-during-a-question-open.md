# Bug 1859: the oldest midnight goes during a question (open)

**How it showed.** `last=35d` was under way at midnight UTC, and listed a healthy branch as not keeping the window.

**Found by** a model testing the fix of bug 1807.

**Cause.** A branch keeps a spare step and a spare hour for such a question, but no spare day.

**Fix.** None was tried. A spare day would also keep counts a day beyond the retention, so the oldest should rather go one step late.

**Test.** `store.TestTheOldestMidnightServesAQuestionFromJustBeforeTheNext`, which is expected to fail.
