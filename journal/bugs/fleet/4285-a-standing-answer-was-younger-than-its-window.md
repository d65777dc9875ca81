# Bug 4285: a standing answer was younger than its window

**Found by** `TestFleetKeepsItsPromises`, with seed 185512909.

**How it showed.** Just after a coordinator's start, a standing answer for the last 2 s began a step earlier than its age allows. No count was wrong.

**Cause.** With the one path for questions, the window was read first, and the age was taken only when the last try began. 0.3.0 took the age first. That a try had been repeated here fits the record, but was not reproduced.

**Fix.** The age counts from before the window is read.

**Test.** Only the check's promise `last` shows it, and only when a step's edge falls between the two.
