# Bug 321: a busy coordinator took its own work for etcd's silence

**How it showed.** `TestTheLargestRoster/etcd` once timed out on a machine with a load of 250. A busy coordinator would likewise have refused a large roster, and blamed etcd.

**Found by** the test suite.

**Cause.** The 5 s for which a write waits for the store ran from before the read to after the write. Between the two the coordinator unpacks, compares and packs the roster.
That is most of the test's 2 s of a core under the race detector, so a share of a tenth of a core is too little.

**Fix.** The 5 s stand still while the coordinator works on a record.

**Test.** `roster.TestOnlyTheStoresTimeCountsAgainstIt`, on a virtual clock. It also checks that the store gets no more than its 5 s.

**Cost.** None. A store that is down is given up as soon as before.

**Tests that are gone.** Commit `88096316` took out `TestOnlyTheStoresTimeCountsAgainstIt`.
