# Bug 567: an early snapshot of etcd passed for a new fleet

**How it shows.** etcd is backed up. Branch b is added while a is down. etcd is then restored, and the coordinator has a new folder. a dials at once, and b 8 s later. For 10 s the answers are exact over a alone.

**Found by** a tester with real processes. The fix of [bug 546](546-an-old-etcd-was-believed.md) ended that, unless the backup was from the fleet's first 25 s and the certificate under an hour old, as in that run.

**Cause.** Such a backup still has the [notes](521-an-empty-etcd-was-begun-without-witnesses.md) of which branches came without a stamp. They made a's stamp look like one from a coordinator that had just started beside this one.

**Fix.** A coordinator whose folder may be old calls the seats if it finds etcd just begun, and believes those notes only once every other seat has answered. The seats in a snapshot never do.

**Test.** `coordinator.TestACoordinatorWaitsForWitnessesOnASnapshotOfANewFleetsEtcd`. The tester's run now gives 503 from the first answer.

**Cost.** In a fleet's first 25 s, a coordinator with a new folder waits for witnesses if another has been stopped, killed or restarted before it started.

**Tests that are gone.** Commit `02d567ec` took out `TestACoordinatorWaitsForWitnessesOnASnapshotOfANewFleetsEtcd`.
