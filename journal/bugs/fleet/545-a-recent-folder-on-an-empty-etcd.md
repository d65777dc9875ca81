# Bug 545: a recent folder that had missed a change began an empty etcd without a wait

**How it showed.** One coordinator was stopped. Another added b2 while b1 was down, and was stopped too. etcd lost its data, and the first started again within 3 minutes. Its answers were exact without b2 until that had dialled.

**Found by** asking what the fix of [bug 521](521-an-empty-etcd-was-begun-without-witnesses.md) leaves. A test then showed it.

**Cause.** A `fleet.db` that is whole and recent was taken to lack nothing. That holds only for a coordinator that is alone.

**Fix.** A folder that has been used with etcd counts as one that may be old, if etcd is empty or has just been begun. A lone coordinator's first move to etcd still does not wait.

**Test.** `coordinator.TestACoordinatorThatMissedAChangeWaitsForWitnessesOnAnEmptyEtcd`.

**Cost.** A coordinator that starts after etcd has lost its data takes 25 s to be ready, unless a running one has written the roster back by then.

**Tests that are gone.** Commit `02d567ec` took out `TestACoordinatorThatMissedAChangeWaitsForWitnessesOnAnEmptyEtcd`.
