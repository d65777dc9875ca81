# Bug 195: a coordinator that wrongly takes itself for the only one (open)

**How it shows.** The only coordinator is cut off from etcd and from most branches. A second is started, and confirms a revocation or a roster change with the others.
The first goes on giving incomplete answers, on its old roster and with the revoked branch. So it does if the second had been away for over 3 minutes when the cut began.

**Cause.** The only coordinator is let off the majority of [bug 17](bug-17-cut-off-from-etcd.md), so that it gets through an outage of etcd with any number of branches away.

**Why it stays.** The first sees just what it would see if etcd were down and there were no second. The second sees just what it would see if the first had died, and it were the replacement.
Both of those must work with no person. To close this, either a lone coordinator gives no bounds while etcd and most branches are down, or a replacement confirms nothing for 14 days.

**What was mended.** Without a majority it calls nothing exact: such an answer, which only `where` or `max_age` can give, gets 503. Every answer names its roster's version.

**Test.** `coordinator.TestACoordinatorThatIsNoLongerAloneCountsNoRevokedBranch`, marked as expected to fail, and `TestACoordinatorThatMayNoLongerBeAloneCallsNothingExact`.

**Meanwhile.** Stop a coordinator that is cut off before you start another, or ask one whose `treetop_ledger_up` is 1.
