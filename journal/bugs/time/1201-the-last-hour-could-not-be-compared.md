# Bug 1201: the last hour could not be ranked by rise against the one before

**How it showed.** `last=1h&compare=1h&sort=rise` got 400, since the fix of bug 1055.

**Found by** a model reading that fix.

**Cause.** The window's start is rounded down to a step, so the earlier one starts up to five minutes more than two hours ago. The coordinator took that edge for gone. But a branch keeps 25 steps before the present one.

**Fix.** For the earlier window, the two hours count from the start of the present step. One step is still spare for a question that is under way. Both windows are now worked out from one reading of the clock.

**Test.** `e2e.TestRisesAreOfTheBranchesThatCountedBothWindows`, on a branch with a batch in every step.

**What is left.** An open window is still refused against one whose start or end is no longer kept, such as `last=15m&compare=1d`. Only cutting or widening the asked window by up to an hour would make those alike, which P35 forbids.
