# Bug 375: coordinators on two etcd clusters miss each other's changes

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it shows.** Coordinators are moved to another etcd cluster one at a time. One that is still on the old cluster confirms a change of the roster. One on the new cluster answers without it until a branch shows it the stamp, and then gives 503.
With `max_age` it served an exact answer on the old roster just after the change was confirmed, and 503 two seconds later.

**Found by** the tester of the operator's tools, who suspected it. It was then shown with real processes.

**Cause.** A coordinator that has read etcd is sure of its state, and one that has stopped has left its [seat](../../../docs/internals/fleet-state.md).

**Why it stays.** The first sees just what it would see if the second had stopped for good, so it confirms with no branch as a witness. The second sees what it would see if etcd had been lost together with the first.
So only its refusal to answer at all would be safe. To ask most branches would not do, since the first needed none. To make the first need them, every coordinator that is stopped would have to count as [dead](199-a-dead-coordinators-seat.md).

**What was tried, and not kept.** `TakeSeat` failed while the folder had another coordinator's seat that etcd had lacked at the start, and that had not ended since. The marked test passed.
But a coordinator then also could not start beside an empty etcd if the other had been lost with it, so that loss needed a person. And by the same rule the first coordinator to move is not ready until the last has, so a rolling move stops at its first step.
etcd's cluster ID would spare an etcd that is rebuilt at its old addresses, but neither one that is replaced nor the rolling move.

**Test.** `roster.TestACoordinatorThatHasMovedToAnotherEtcdMissesNoChange`, marked as expected to fail.

**Meanwhile.** Stop the old cluster before the first coordinator moves, or change nothing until the last has.

**Tests that are gone.** Commit `88096316` took out `TestACoordinatorThatHasMovedToAnotherEtcdMissesNoChange`.
