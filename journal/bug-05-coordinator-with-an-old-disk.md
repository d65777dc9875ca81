# Bug 5: a coordinator with an old or empty disk answered on an old roster

**How it showed.** It left an added branch out of exact answers, and counted a revoked one.

**Cause.** Nothing that it held could show what it had lost.

**Fix.** Branches are witnesses ([fleet-state.md](../docs/fleet-state.md#witnesses)). Each keeps a stamp of the roster and revocations, signed by a coordinator so that a rogue cannot make one up. A coordinator that is shown a stamp that it does not cover refuses questions until it has that state, or until `treetop accept-roster` writes it off. A stamp names contents as well as numbers, so new changes on the old disk do not hide the loss.

There is no evidence if no branch that was shown the change still has it and is in reach.

**Test.** `coordinator/coordinator_old_disk_test.go`, `witness_test.go`, `enrol/lone_coordinator_forgets_test.go`, `roster.TestWhichStampsALedgerCovers`.

**Cost.** A single coordinator that loses changes with its disk needs a person. Each request has 5 more bytes, and each hello a stamp. A branch syncs one small file for each change.

**Why `/readyz` can be 200 while questions get 503.** A coordinator that is outdated, but reaches its store, says 200 with the status `outdated`. In a move to etcd that starts a new coordinator first, only the old one has the roster, and a rolling restart starts that one only when the new one is ready. The new one cannot take questions before that, since it knows neither which branches are missing nor how to bound them. So 503 would stall the restart for good, and break the promise to be ready within 30 s. Little is lost: a coordinator that has the state writes it back within a minute, and if none has, there is no better one to go to. One that cannot reach etcd does give 503.
