# Bug 2150: a step of the wall clock across the true time passed for a revert

**How it showed.** A branch's wall clock went from 20 s slow to 20 s fast, or back. Windows with an edge near that were refused, against P125. After the step forward, a number that a producer had just skipped by mistake also put the branch behind, in a new epoch.

**Found by** the lab's check, as `one-snapshot` with seed 741. A model repeated it with more such steps and skips: 50 faults broke that rule 86 times, and `window-bounded` five times once its exception `placed` was gone.

**Cause.** Both clocks were within the 30 s that agree with the fleet. Its correction bore out the branch's timeline, but also the wall clock, which is preferred. So the timeline took a step of 40 s, which is how a pause or a revert shows.

**Fix.** The wall clock may not replace an offset that bears out the timeline by one that contradicts it. The branch follows the correction first, and the wall clock from there.
The judge was right. `placed` is gone, and nothing replaces it: see [bug 1806](1806-an-edge-that-no-clock-placed-open.md).

**Test.** `store.TestAWallClockThatStepsAcrossTheTrueTimeContradictsNothing`. Three runs like that one now break nothing.

**Cost, and what is left.** Two comparisons for each request. A correction may be up to 5 s early, so a pause of 30 to 35 s can now pass for none though the wall clock has been put right. It always could before the wall clock was.
If the fleet's own correction contradicts the timeline, that is still a step. In the lab that takes a coordinator's and a branch's wrong clocks at once, on slow links, and no run has shown it.
