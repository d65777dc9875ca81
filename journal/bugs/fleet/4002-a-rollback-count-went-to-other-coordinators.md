# Bug 4002: a coordinator's count of rollbacks went to the others, in its heads

**Found by** a model testing standby coordinators.

**How it showed.** A lone coordinator's `fleet.db` was once restored from before an accepted loss. After a move to etcd, a later `accept-loss` and a takeover, the standby still bounded the branch at the lost disk's snapshot.

**Cause.** Each such restore adds 2^44 to the generations of that branch's reports, at that coordinator alone. Traded heads carried the sum, which the other took for later than any acceptance.

**Fix.** A head is traded with the generation of the shared mark, and its taker adds its own rollbacks. A head that a rollback has made void is not sent.

**Test.** `TestATradedHeadIsVoidAtBothCoordinatorsOnceALossIsAccepted`.

**Cost.** None.
