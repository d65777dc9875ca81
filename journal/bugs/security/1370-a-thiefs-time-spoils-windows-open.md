# Bug 1370: a thief's time spoils a branch's windows (open)

**How it showed.** The thief of `coordinator.pem` told a branch that it was next year, and the branch took a batch. After the rotation it was `behind` in a window that began after that batch and before the theft ended, in 30 of 30 runs. With no false time that window was exact.

**Found by** a model listing the known bugs.

**Cause.** The branch placed that batch by a time that no real coordinator bears out. This is what was left of bug 48.

**Why it is open.** Until the rotation, a branch cannot tell the thief from a coordinator that corrects its clock. We tried a branch that ignores a correction while its wall clock and its uptime agree.
That passed this test, but a paused virtual machine has just those clocks, and four tests of the store failed, among them `TestAPauseThatStopsUptimeCostsItsOwnHours`. It was not kept.
A fix would keep each batch's uptime, so that a later correction could place it again.

**Test.** `TestAThiefOfTheCoordinatorsIdentityCannotSpoilWindows`, marked as expected to fail.
