# Bug 523: a new fleet waited for witnesses if a branch dialled twice

**How it showed.** A new coordinator began an empty etcd, and its one branch connected again before it was ready. It then waited 25 s, and a client's edit of the roster gave up after 15. No answer was wrong.

**Found by** the whole suite, after the fix of [bug 521](521-an-empty-etcd-was-begun-without-witnesses.md). A coordinator without etcd already waited so.

**Cause.** The first stamp of each connection passed for a sign that the fleet had a past. But the second connection shows the stamp that this very process has given.

**Fix.** Only the first thing that a branch tells the process about its stamp counts as that sign. Each stamp is still held against the ledger.

**Test.** `e2e.TestOneBranchCannotStopItsNeighboursMarks`, which is unchanged, and failed 8 times of 8 without the fix.

**Cost.** A branch that first comes with an empty disk, and then with its old one during the same start, no longer begins the wait. That needs a certificate under an hour old, as in bug 100.
