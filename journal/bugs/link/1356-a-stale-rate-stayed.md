# Bug 1356: a branch kept a stale coordinator's rate

**How it showed.** A coordinator with an old roster gave a branch 512 Kb/s on a new connection, and died. The branch kept that, though the one that was left said 200.

**Found by** a model testing headquarters, by reading.

**Cause.** A branch obeyed only a figure that had changed on its connection.

**Fix.** It also obeys one if no connection gives the figure in use any longer.

**Test.** `protocol.TestAStaleRateDoesNotOutlastItsCoordinator`.

**What is left.** While the stale coordinator stays connected and cut off from etcd, its figure stands. A beat has no version of the roster.
