# Bug 331: a cut-off coordinator that was restarted without etcd answered on an old roster

**How it showed.** One of two coordinators was cut off with one branch, and gave 503. It was restarted without `--etcd`. The other confirmed a new branch, and the first answered exact without it, with `treetop_ledger_up` at 1.

**Found by** a test of real processes against promise P49.

**Cause.** A change is confirmed on the understanding that the holder of each seat needs a majority ([bug 17](017-cut-off-from-etcd.md)). Without `--etcd` a coordinator took itself for the only one.

**Fix.** If its folder has the seat of another coordinator that has not left, the ledger is *apart* (`roster/apart.go`). It goes on with its last seat, under the rules for a coordinator that is cut off from etcd, and stores no change.
It has no majority if it had left that seat, or if the seat has other voters than its roster. A coordinator that leaves its seat now saves that in its folder too.
Being apart is saved, since the seats lapse after 14 days. `treetop accept-roster --dead-coordinators` ends it, and the 503 says so. The only coordinator leaves etcd as before.

**Tests.** `coordinator.TestACoordinatorThatIsStartedWithoutEtcdStillNeedsMostBranches`, and `roster/apart_test.go`.

**Cost.** A fleet that shrinks to one coordinator without etcd needs that command once, unless the others were stopped first. So does a folder that is a copy, and one that left etcd under an earlier build in the last 14 days while others were running.

Bugs [395](395-a-seat-that-no-longer-bound.md), [396](396-an-apart-coordinator-stored-changes.md) and [397](397-the-only-coordinator-was-apart.md) were holes in this fix.

**What remains** is a folder that knows of no other coordinator: [bug 334](334-left-etcd-before-another-came.md).

**Tests that are gone.** Commit `02d567ec` took out `TestACoordinatorThatIsStartedWithoutEtcdStillNeedsMostBranches`. Commit `88096316` took out `roster/apart_test.go`.
