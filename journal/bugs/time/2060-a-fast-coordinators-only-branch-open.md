# Bug 2060: a fast coordinator's only branch loses its bounds (open)

**How it showed.** A coordinator's clock was fast while only one branch was connected. That branch was cut off. It had no upper bounds in windows that had ended by the fast clock, even once that was put right.

**Found by** a model testing the fix of [bug 2051](2051-a-paused-machine-was-named-by-its-slow-clock.md), which caused it.

**Cause.** With no third clock, the branch passes for a paused machine, whose batches cannot be placed in such windows.

**Fix.** None. We tried to believe the coordinator only if another branch agrees with it. The bounds came back, but so did bug 2051: its test named the wrong batches in three windows of four. A missing bound is the lesser fault.

**Test.** `e2e.TestTheOnlyBranchOfAFastCoordinatorIsBoundedInAClosedWindow`, which is expected to fail.
