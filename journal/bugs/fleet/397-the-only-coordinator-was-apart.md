# Bug 397: the only coordinator took its own last seat for another's

**How it showed.** The fleet's only coordinator was killed as it took its seat, and then started without `--etcd`. It gave only 503 until `treetop accept-roster --dead-coordinators`.

**Found by** the tester of the fix of [bug 331](331-restarted-without-etcd.md), with kills that were aimed at that moment.

**Cause.** A start synced the name of its new seat at once, and the end of the last seat only in the background. A kill just before that left a seat in etcd which no folder named.

**Fix.** `takeFolder` saves both in one write, before the new seat is stored in etcd. If that fails, it is tried again at each renewal.

**Test.** `roster.TestNoKillMakesTheOnlyCoordinatorApart`, which looks at the folder after every write of a start and a stop.

**Cost.** One of several coordinators that is killed during its start, and then started without `--etcd`, may have no seat to resume. It gives 503, as after a clean stop.

**Tests that are gone.** Commit `88096316` took out `TestNoKillMakesTheOnlyCoordinatorApart`.
