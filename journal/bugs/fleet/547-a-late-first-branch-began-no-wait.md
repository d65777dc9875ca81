# Bug 547: a first branch that came late began no wait for witnesses

**How it showed.** A coordinator with a young certificate began an empty etcd with a stale file. No branch was heard for 4 s, so it was ready. One then came with a stamp, and answers were exact without a branch that dialled a moment later.

**Found by** the test of [bug 521](521-an-empty-etcd-was-begun-without-witnesses.md), on a disk that stalled.

**Cause.** Whether the fleet had a past was asked only until the coordinator was first ready.

**Fix.** While etcd has just been begun, it is asked for all of the first 25 s. A branch that shows a past then makes the coordinator wait for the rest of them.

**Test.** `e2e.TestACoordinatorThatHasBegunEtcdWaitsForWitnessesIfTheFirstBranchIsLate`.

**Cost.** `/readyz` can go back to 503 in those 25 s. In a new fleet it does only until the other coordinator's note has come through etcd.
What is answered before any branch with a stamp has come is still [bug 100](100-a-change-without-a-witness.md), as is this start without etcd.
`TestACoordinatorThatHasBegunEtcdWaitsForWitnessesThoughNoBranchHasAStamp` is marked for that.

**Tests that are gone.** Commit `02d567ec` took out `TestACoordinatorThatHasBegunEtcdWaitsForWitnessesThoughNoBranchHasAStamp`.
