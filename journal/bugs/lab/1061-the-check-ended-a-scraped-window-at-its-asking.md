# Bug 1061: the check ended a scraped window at its asking

**How it showed.** `TestFleetKeepsItsPromises` broke `scraped` at seed 39870299: a window was scraped as 3.037 s long, and had been asked for after 2.699 s.

**Found by** a model reading the fixes of outputs.

**Cause.** The judge still demanded what bug 1030 had removed. It passed whenever the snapshots came within 250 ms of the asking.

**Fix.** The window must end within 2 ms of the answer's median snapshot. The old rule stays for an answer that no branch gave.

**Test.** `TestFleetKeepsItsPromises`. The record of that run now keeps every promise.
