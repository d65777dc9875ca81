# Bug 1608: a wrong step forward outlasts its end

**How it shows.** Every clock of the fleet is set two hours fast, and is put right while a branch's machine is off for longer than that. Its windows of that time stay shifted.

**Found by** the model that fixed [bug 1603](1603-a-boot-made-wrong-times-final.md), as its limit.

**Why it stayed open.** The branch reads the same clocks after a pause of two hours and a shorter night.

**What was tried.** At a boot within a day of a step forward, we moved each earliest time since that step back by the step. The marked test then passed. But 11 of the 28 lives of `TestWholeLives` refused windows that they owe, since a plain pause and a boot now cost all the edges between them.
We then did so only on a machine that is taken for hardware. Such lives still failed, since a hypervisor can hide. Both were undone.

**Fix.** A coordinator sees its own wall clock move against its uptime. Each request has the sum of those steps, and a branch logs that sum whenever it agrees with the request's time.
If the sum has changed over the branch's boot, the timeline takes it as a step that it saw itself. One back moves the earliest times since the last contradiction. One in either direction unsettles the timeline for a day.
So two other forms are mended too: the error may begin while the machine is off, and the clocks may be slow.

| Option | Result |
| --- | --- |
| Send the boot's id, and the wall clock less the uptime | Built first, with no file at the coordinator. But a coordinator that boots after the clocks are mended then forgets what it saw. |
| Carry the sum over a boot, in `clock.json` | Chosen. A machine often boots with a wrong time, so the sum goes on only once a branch agrees. It is not saved while all connected branches disagree, since a boot may mend that one clock. |

**Cost.** A coordinator's machine that is paused while a branch is off looks like a step forward. That branch's times then stay provisional for a day. A step back costs what one that the branch sees does.

**What is left.** The clocks are put right while the branch and every coordinator are off. `store.TestAStepThatIsUndoneWhileAllIsOffIsTheTwinOfAPause` shows the same bytes after a pause of both, and a shorter night: no uptime ran through the step, so none can record it.
Branches that stayed up do see it, and [bug 2942](2942-branches-that-stayed-up-saw-the-step.md) passes their word on.

**Tests.** `store.TestAStepThatIsMadeOrUndoneWhileOffShiftsNoWindow`, `e2e.TestAStepThatIsUndoneOvernightShiftsNoWindow` and `fleet.TestOnlyStepsOfTheFleetsTimeOutlastABoot`. `store.TestACoordinatorThatHasNotSteppedCostsNoWindow` holds the cost that undid the earlier tries.
