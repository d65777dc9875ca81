# Bug 1502: a late request or a wrong clock leaves a branch unbounded (open)

**How it showed.** A branch is counted after a window has begun, and then goes missing. The window has no upper bounds if each request since its start, or since its end, took over 30 s to arrive or came from a coordinator with a wrong clock. P30 promises bounds. The lab's judge waives both: without the waiver for the clock, eight new records broke `window-bounded` 11 times in 300.

**Found by** the lab's check, and by a model reading the judges' waivers.

**Cause.** No second clock has confirmed the window's edge, so the coordinator can name no `since_seq`.

**Fix.** None, and no code was tried. An earlier edge would give true upper bounds, but the answer would name another window's batches. A fix needs a snapshot that can give a range for its start. The waivers in `windowMemory` and `askedLate` go with it.

**Test.** `e2e.TestABranchIsBoundedInAWindowInWhichAWrongClockHeardIt`, which is expected to fail. Its control has a right clock.
