# Bug 4260: a midnight that a boot with a slow clock had crossed was kept for only five weeks

**Found by** a model testing a branch's store.

**How it showed.** The day's totals were exact at first, and refused 55 days later.

**Cause.** A baseline got its sums only if it stood for a midnight by the clock of that moment.

**Fix.** Any baseline that is cut before the boot's time is known gets them. After that a baseline's times only narrow.

**Test.** `TestAMidnightThatABootWithASlowClockCrossedKeepsItsSums`.

**Cost.** About 100 bytes for each such baseline.
