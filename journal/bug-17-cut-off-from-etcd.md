# Bug 17: a coordinator that was cut off from etcd answered on an old roster

**How it showed.** It called answers exact without a branch that another coordinator had confirmed, and counted a revoked branch. A short pause had the same effect.

**Cause.** It learned of changes only from its watch on etcd.

**Fix.** The stamps of [bug 5](bug-05-coordinator-with-an-old-disk.md). A change is confirmed only once the connected branches have its stamp, or after 3 s, and every first reply shows a stamp that is new. The coordinator checks before a question and after it (`coordinator/current.go`). If it learns of another's change in a question's first 6 s, the question starts again.

A question whose branches all missed the stamp, or that `max_age` serves, can still use the old roster until a poll of another branch shows it.

**Test.** `coordinator/cut_off_from_etcd_test.go`.

**Cost.** A coordinator without etcd stops answering once the roster changes elsewhere. A change takes a round trip to the branches, and a question that overlaps one may be asked twice.
