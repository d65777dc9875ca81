# Bug 43: a missing branch was counted at an older snapshot than its newest

**How it showed.** An exact answer showed a new leader at one branch. That branch went away, and a question under a prefix named it at an older snapshot, and called the old leader `certain`. The same happened after a clean restart of the coordinator.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** The plan preferred a report on the question's own keys to a newer one on more keys, because it makes more rows certain ([175](../../decisions/proof/175-the-newest-report.md)). And a coordinator that stopped saved only its standing views.

**Fix.** The newest report that covers the question wins, as the interface says (`Report.Supersedes`). The keys decide only between reports on the same batches. Every view is searched, also one whose window has since slid on.
A coordinator that stops saves all views that have changed, and those reports of a view that was asked for once which the standing view does not supersede. This replaces the choice of entry 175.

**Tests.** `test/e2e/bounds_newest_snapshot_test.go`, `test/e2e/bounds_restart_test.go`, `schedule/saved_reports_test.go`.

**Cost.** Fewer rows are certain, and a stop has more to write. With 1% of the branches failing, one run of each build gave:

    treetop lab sim --branches 200 --counters 50000 --rate 50 --seed 607 idle,for=2m load,operators=400,rushes=0s,dashboards=0,faults=0.01,for=5m

| Rows certain, % | Familiar, small | Familiar, large | First-time, small | First-time, large |
| --- | --- | --- | --- | --- |
| before | 99.5 | 98.2 | 94.8 | 96.2 |
| after | 87.3 | 86.1 | 65.8 | 81.2 |

**What is left** is [bug 136](136-an-older-report-after-a-kill.md).

The fix also let a later listing on the same batches replace a report that had the question's other counters, so `TestOtherCountersBesideEachRow` failed now and then.
The one with those counters now wins (`plan.TestAMissingBranchKeepsItsOtherCountersIfItHasCountedNothingSince`).
