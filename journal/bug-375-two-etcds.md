# Bug 375: coordinators on two etcd clusters miss each other's changes (open)

**How it shows.** Coordinators are moved to another etcd cluster one at a time. One that is still on the old cluster confirms a change of the roster. One on the new cluster answers without it until a branch shows it the stamp, and then gives 503.
With `max_age` it served an exact answer on the old roster just after the change was confirmed, and 503 two seconds later.

**Found by** the tester of the operator's tools, who suspected it. It was then shown with real processes.

**Cause.** A coordinator that has read etcd is sure of its state, and one that has stopped has left its [seat](../docs/fleet-state.md#seats).

**Why it stays.** The first sees just what it would see if the second had stopped for good, so it confirms with no branch as a witness. The second sees what it would see if etcd had been lost together with the first.
So only its refusal to answer at all would be safe. A fleet could then not recover from that loss without a person, and a rolling move would stop at its first step. That was not tried.

**Test.** `roster.TestACoordinatorThatHasMovedToAnotherEtcdMissesNoChange`, marked as expected to fail.

**Meanwhile.** Stop the old cluster before the first coordinator moves, or change nothing until the last has.
