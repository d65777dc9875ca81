# Bug 978: new default counters shut a branch out

**How it showed.** In `upgrade-locks-out-branch`, a coordinator had `sales` as its fifth counter. A branch without `--counters` gained `errors_4xx` there by its upgrade, and was in no answer.

**Found by** a model testing the operator's tools.

**Cause.** Counters are known by their places, and a hello needs one list to start with the other.

**Fix.** A branch with just the defaults shows such a coordinator only the counters that they share. Letting the new counter be renamed would have needed a person, and would fail once a shipper had used it.

**Test.** `TestNewDefaultCountersDoNotShutABranchOut`.

**Cost, and what is left.** A few comparisons in each read, which were not measured. That folder cannot later take `sales` in the fifth place.
