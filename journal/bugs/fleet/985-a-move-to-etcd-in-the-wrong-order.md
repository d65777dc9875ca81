# Bug 985: a move to etcd in the wrong order can hide a loss (open)

**How it showed.** In `move-to-etcd-new-first`, a new coordinator started first, and a branch came back with no data and no note. An answer was exact without its batches.

**Found by** a model testing the known bugs.

**Cause.** An empty etcd passed for a new fleet. Only the stopped coordinator's folder had the mark.

**Fix.** A roster file begins an empty etcd only if the fleet's first authority is under a day old, and `coordinator.pem.progress` does not say that the identity has seen batches.
Otherwise the coordinator is outdated until the old one hands its store over, or a person runs `accept-roster`.
We did not refuse every empty etcd, since a new fleet must start with the manual's commands. The note alone would not do, nor would an identity that says that it is unused: the package keeps it in a read-only folder, and a new machine gets its copy from the authority's.
A branch that has joined needs neither, since its identity has a stamp.

A model testing headquarters showed that the hand-over missed a revocation that was made meanwhile. It now takes those.

**Test.** `roster.TestARevocationAtAnEmptyEtcdOutlastsTheHandOver`, `TestAMoveToEtcdInTheWrongOrderHidesNoLoss`, `TestAPersonBeginsAnEmptyEtcdWithIdentitiesThatHaveServed` and `coordinator.TestAFleetIsNewOnlyOnItsFirstDay`.

**Cost, and what is left.** A fleet that first starts on etcd over a day after `pki init` needs one `accept-roster`.
On a fleet's first day, a coordinator whose identity has no note still has the very bytes of a new fleet's, and begins etcd.
`TestAMoveToEtcdOnTheFirstDayWithNoNoteHidesNoLoss` shows that, and is marked as expected to fail.
