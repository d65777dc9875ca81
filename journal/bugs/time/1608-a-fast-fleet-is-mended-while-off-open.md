# Bug 1608: a wrong step forward outlasts its end (open)

**How it shows.** Every clock of the fleet is set two hours fast, and is put right while a branch's machine is off for longer than that. Its windows of that time stay shifted.

**Found by** the model that fixed [bug 1603](1603-a-boot-made-wrong-times-final.md), as its limit.

**Why it is open.** The branch reads the same clocks after a pause of two hours and a shorter night. To doubt it would cost every paused machine its day at each boot. That was not tried.

**Test.** `store.TestAStepForwardThatIsUndoneWhileOffShiftsNoWindow`, marked as expected to fail.
