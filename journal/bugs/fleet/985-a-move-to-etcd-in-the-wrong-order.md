# Bug 985: a move to etcd in the wrong order can hide a loss (open)

**How it showed.** In `move-to-etcd-new-first`, a new coordinator started first, and a branch came back with no data and no note. An answer was exact without its batches.

**Found by** a model testing the known bugs.

**Cause.** An empty etcd passes for a new fleet. Only the stopped coordinator's folder has the mark.

**Fix.** None was built. Only a refusal to begin an empty etcd without a person's word would do, and new fleets that follow the manual of `4b159d91` would then not start.

**Test.** `TestAMoveToEtcdInTheWrongOrderHidesNoLoss` is expected to fail.

**Cost, and what is left.** Any branch that still has its stamp makes the new coordinator `outdated`.
