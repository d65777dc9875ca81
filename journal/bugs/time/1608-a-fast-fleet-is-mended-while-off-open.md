# Bug 1608: a wrong step forward outlasts its end (open)

**How it shows.** Every clock of the fleet is set two hours fast, and is put right while a branch's machine is off for longer than that. Its windows of that time stay shifted.

**Found by** the model that fixed [bug 1603](1603-a-boot-made-wrong-times-final.md), as its limit.

**Why it is open.** The branch reads the same clocks after a pause of two hours and a shorter night.

**What was tried.** At a boot within a day of a step forward, we moved each earliest time since that step back by the step. The marked test then passed. But 11 of the 28 lives of `TestWholeLives` refused windows that they owe, since a plain pause and a boot now cost all the edges between them.
We then did so only on a machine that is taken for hardware. Such lives still failed, since a hypervisor can hide. Both were undone.

**Left to try.** A coordinator that stays up sees its own wall clock go back against its uptime. It could save that, and tell each branch that returns. That needs a new record and a new message, and does not help if it was off too.

**Test.** `store.TestAStepForwardThatIsUndoneWhileOffShiftsNoWindow`, marked as expected to fail.
