# Bug 521: an empty etcd was begun without a wait for witnesses (partly open)

**How it shows.** Branch b is added while a is down. The coordinator is stopped, and one with an empty folder begins an empty etcd with the old roster file. a dials at once, and b 8 s later.
For about 10 s the answers are exact over a alone. Without `--etcd` the same start gives 503 from the first answer. Earlier builds do the same.

**Found by** the tester of the fix of [bug 516](bug-516-an-earlier-write-off-covered-a-revocation.md), with real processes, from one answer in another tester's random run.

**Cause.** The wait of [bug 100](bug-100-a-change-without-a-witness.md) was only for a coordinator without etcd. An etcd that has just been begun knows no more than the folder and the file that began it.

**What was mended.** A coordinator whose `fleet.db` is new, a copy or not recent now waits 25 s with etcd too (`Node.mayBeOld`):

- if it found no roster in etcd. `fleet.db` notes that as `began_etcd`, so a restart begins the wait again;
- if the stored roster has version 1, since another coordinator may have just begun etcd with it.

While the coordinator's certificate is under an hour old, only the first holds, and only if no other coordinator has a seat.

**What stays.** With such a young certificate, a coordinator does not wait if another has begun etcd or holds a seat, as one that was killed may. A new fleet's coordinators see each other's stamps and marks,
which look like those of an earlier fleet. A wait there would cost most first starts of two coordinators 25 s, so it was not tried.
Nor does a second coordinator wait if the first has just begun etcd from an old backup with an edited roster. Ending these needs a record in etcd of when it was begun. The limits of bug 100 hold too.

**Test.** `coordinator.TestACoordinatorThatBeginsAnEmptyEtcdWaitsForWitnesses`. The case of a second coordinator with a young certificate is marked.

**Cost.** Those starts take 25 s. In a fleet with etcd whose roster was never edited, that includes each new coordinator, and each that was down for over 3 minutes.

**Meanwhile.** Start the coordinator with the newest folder first on an empty etcd, and the others when it is ready.
