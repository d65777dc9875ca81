# Bug 195: a coordinator wrongly took itself for the only one

**How it showed.** The only coordinator was cut off from etcd and from most branches. A second was started, and confirmed a revocation or a roster change with the others.
The first went on giving incomplete answers, on its old roster and with the revoked branch.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** The only coordinator was let off the majority of [bug 17](017-cut-off-from-etcd.md), so that it got through an outage of etcd with any number of branches away.

**Fix.** That exception is gone. The first coordinator cannot tell this from an outage of etcd, so one of two promises had to give way, and a right answer outranks an answer.

**Test.** `coordinator.TestACoordinatorThatIsNoLongerAloneCountsNoRevokedBranch` and `TestACoordinatorThatMayNoLongerBeAloneCallsNothingExact`.

**Cost.** The only coordinator, if it uses etcd, gives 503 while etcd and half of the branches are down ([bug 198](198-no-answer-without-a-majority.md)).

**Tests that are gone.** Commit `02d567ec` took out all that this entry names.
