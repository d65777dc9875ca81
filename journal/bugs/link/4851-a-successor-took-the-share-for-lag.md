# Bug 4851: a successor took a wait for the share as lag

**How it showed.** After a simulated takeover in a rush, a healthy slow branch was `late` in 33 answers that were incomplete anyway.

**Found by** a model [tracing slow rounds](../../decisions/scheduling/4850-rounds-that-waited-for-failing-branches.md).

**Cause.** A coordinator counts the branch's room from the replies that it has received, and a successor has seen none of its predecessor's. The branch said that it was short of room only after a test, a dial or a fall. Even then, the wait was excused only if the scheduler looked while it lasted.

**Fix.** The branch says so whenever its room is low, and lag starts again when that ends.

**Test.** `protocol.TestAHealthyLinkDoesNotLagForASuccessor`, in which the lag was 3 to 6 s, and `TestAWaitForTheShareIsNoLagOnceItIsOver`.

**Cost.** A report of about 120 bytes each time that the room runs low or returns.
