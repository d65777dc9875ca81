# Bug 5: a coordinator with an old or empty disk answered on an old roster

**How it showed.** It left an added branch out of exact answers, and counted a revoked one.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** Nothing that it held could show what it had lost.

**Fix.** Branches are witnesses ([fleet-state.md](../../../docs/internals/fleet-state.md#witnesses)). Each keeps a stamp of the roster and revocations, signed by a coordinator so that a rogue cannot make one up. A coordinator that is shown a stamp that it does not cover refuses questions until it has that state, or until `treetop accept-roster` writes it off. A stamp names contents as well as numbers, so new changes on the old disk do not hide the loss.

At first only questions waited for the branches to dial again. For those seconds after a start, a coordinator served its old roster and revocations, and confirmed edits on them. Now those calls, SIGHUP and `accept-roster` wait until it is ready too.

There is no evidence if no branch that was shown the change still has it and is in reach.

**Test.** `test/e2e/roster_rollback_test.go`, `witness_test.go`, `test/e2e/roster_readiness_test.go`, `enrol/revocation_rollback_test.go`, `roster.TestWhichStampsALedgerCovers`.

**Cost.** A single coordinator that loses changes with its disk needs a person. Each request has 5 more bytes, and each hello a stamp. A branch syncs one small file for each change. After a start, the roster can be read or edited only once the coordinator is ready, which takes 4 s with no branches. `/readyz` can be 200 while questions get 503: see [bug 104](../scheduling/104-ready-but-outdated.md).

**Tests that are gone.** Commit `88096316` took out `TestWhichStampsALedgerCovers`.
