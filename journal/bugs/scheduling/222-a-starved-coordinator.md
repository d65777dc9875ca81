# Bug 222 (open): a starved coordinator misses its deadlines

**How it showed.** `TestPromises` now holds questions to 70 s, or their `wait` and 40 s, unless a coordinator has stalled or restarted. A few fleets in 10,000 went over. In the two that were traced, work waited 10 to 20 s for a core.
In one of them a branch then connected anew, and was listed as `restarted`.

**Found by** `TestPromises`, on random fleets.

**Cause.** Rounds end in time, but the proof and the wording come after them, and have only a second. A process that gets no core has as good as stood still.

**What was tried.** Jobs ended their rounds earlier, by twice the longest time that any plan had lately taken. Of three fleets that fail, one then passed; the others' first late answers took 74 and 72 s instead of 75 and 91 s.
It also listed a working branch as `late` (`TestTimeSpentOnPlanningMakesNoWorkingBranchLate`), and did nothing for the time that wording takes, so it was not kept.

We also tried, in the simulation, to refuse a question if the answers ahead of it would take over 20 s at the last wording's pace. After one earlier answer, 17 of 20 were refused and the rest ended in 25 s. The marked test still took 161 s, since its burst comes before any wording has been timed, and no question may be refused later. It does nothing for plans that wait for a core, so it was not kept.

Nothing can end a computation in time that gets no processor. `TestPromises` therefore excuses a question during which work waited over a second for a core. Its older limit of three minutes still holds for those.

**Test.** `sim.TestAStarvedCoordinatorKeepsItsDeadlines`, marked as expected to fail.

**Without starvation.** The tester of the eleventh check asked one question of a branch with 5 million keys, whose counts were nearly equal. It took 70.6, 70.3 and 67.2 s, since the work after the last round was given only a second.
A paged round now leaves a tenth of its time for that work, up to 4 s (`schedule.TestAListThatUsesUpTheTimeLeavesSomeForItsVerdict`). The work does not grow without end, since a query keeps a bounded number of peaks and subtotals.
After a list from 5 million keys it took 1.4 s on a busy machine. The cost is that a list which would have ended in those last seconds is cut off, and its answer is incomplete.
With real processes and 5 million keys, a list under `wait=25s` ended after 50 s, and before that change after 54 s. Those runs did not reach the tester's 70 s with either build, since their list was not the last round.
