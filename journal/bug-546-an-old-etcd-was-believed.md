# Bug 546: an etcd from a snapshot was believed without a wait for witnesses (partly open)

**How it shows.** b2 is added while b1 is down. etcd goes back to a snapshot from before that, and no coordinator that has the change runs. One that starts gives exact answers without b2, until that has dialled.

**Found by** asking what the fix of [bug 521](bug-521-an-empty-etcd-was-begun-without-witnesses.md) leaves. A test then showed it.

**Cause.** An etcd with an edited roster was taken to make up for any folder.

**What was mended.** A coordinator whose `fleet.db` is new, a copy or over 3 minutes old waits 25 s with etcd as it does without. A new fleet still does not, since its branches are noted as having come without a stamp.

**What stays.** With a recent folder, both stores and all that the coordinator hears are the same as in an ordinary restart. Only a wait after every restart would end that, as in [bug 100](bug-100-a-change-without-a-witness.md).

**Test.** `coordinator.TestACoordinatorThatMissedAChangeWaitsForWitnessesOnAnOldEtcd`, where that case is marked.

**Cost.** With etcd, each new coordinator, and each that was down for over 3 minutes, takes 25 s to be ready. That held already if the roster had never been edited, and the certificate was over an hour old.
In a new fleet it holds for a coordinator that is not ready within 25 s of the first branch.

**Meanwhile.** After etcd is restored, start the coordinator with the newest folder first, and the others when it is ready.
