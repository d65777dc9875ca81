# Bug 3281: a standby passed on the counts of a branch that it had revoked

**How it showed.** `TestACoordinatorCutOffFromEtcdDoesNotCountARevokedBranch` failed when the coordinator that lost etcd happened to be the active one. The other confirmed a revocation, and its next answer counted that branch. The answer was unverified, and so not exact.

**Cause.** A standby passed on an unverified reply if that had more branches than it reached itself, and a revoked branch is one that it does not reach.
A standby also went by the last that it had heard of etcd. For some seconds after losing that, it passed on the answers of a coordinator that a rotation might have shut out.

**Fix.** No unverified reply is passed on, and the standby reads etcd beside each forwarded question, as it does for its own. It stops waiting for an active one that says that it has lost etcd.

**Tests.** `TestAStandbyPassesOnNoCountsOfABranchThatItHasRevoked`, `TestAStandbyThatHasJustLostEtcdPassesOnNoAnswer`.

**Cost.** One shared read of etcd for each forwarded question, while the other answers.
