# Bug 985: a move to etcd in the wrong order can hide a loss

**How it showed.** In `move-to-etcd-new-first`, a new coordinator started first, and a branch came back with no data and no note. An answer was exact without its batches.

**Found by** a model testing the known bugs.

**Cause.** An empty etcd passed for a new fleet. Only the stopped coordinator's folder had the mark.

**Fix.** A roster file begins an empty etcd only if the fleet's first authority is under a day old, and `coordinator.pem.progress` has [no stamp](1363-no-stamp-beside-the-identity.md).
Otherwise the coordinator is outdated until the old one hands its store over, or a person runs `accept-roster`.
We did not refuse every empty etcd, since a new fleet must start with the manual's commands. The note alone would not do, nor would an identity that says that it is unused: the package keeps it in a read-only folder, and a new machine gets its copy from the authority's.
A branch that has joined needs neither, since its identity has a stamp.

A model testing headquarters showed that the hand-over missed a revocation that was made meanwhile. It now takes those.

**Test.** `roster.TestARevocationAtAnEmptyEtcdOutlastsTheHandOver`, `TestAMoveToEtcdInTheWrongOrderHidesNoLoss`, `TestAPersonBeginsAnEmptyEtcdWithIdentitiesThatHaveServed` and `coordinator.TestAFleetIsNewOnlyOnItsFirstDay`.

**Cost, and what is left.** A fleet that first starts on etcd over a day after `pki init` needs one `accept-roster`.
On a fleet's first day, a coordinator whose identity has no note still has the very bytes of a new fleet's, and begins etcd.
`TestALossThatOnlyAStoppedCoordinatorKnowsIsTheTwinOfANewFleet` compares the two byte for byte, so this is one of the stated limits. The former coordinator refuses the new store when it is back.
In the fleet's first hour, such a coordinator does not wait 25 s for a witness either.

## A token in place of the clock

We tried a file that `pki init` writes, that no copy has, and that the first start deletes. Only with it could a roster file begin etcd.

| History | Outcome |
| --- | --- |
| The old coordinator had the original identity, and the new one a copy. | Refused, so the marked test passed. |
| The old one had a copy, and the new one the original. | Exact without the lost batch. With no clock, that would be so at any age. |
| A new fleet starts on etcd with a copy, as the package does. | Refused, which it is not today. |

It was not kept: to copy an identity uses nothing up. Only a person's word for every empty etcd would close this, and no program that begins a fleet on etcd gives that today.

## What the note cannot do

The note closes this wherever the new coordinator can read it. In what is left, the note, the mark and every stamp are on a stopped machine or on a lost disk.
All that runs has the bytes of a new fleet's first start, so no rule about notes tells the two apart.
