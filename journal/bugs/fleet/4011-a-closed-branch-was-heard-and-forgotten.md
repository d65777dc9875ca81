# Bug 4011: a restore forgot that a closed branch had been heard, and an old release was never heard

**Found by** a model testing the operator's tools.

**How it showed.** A closed shop that had traded was left out of an exact answer after `fleet.db` was put back from a backup. So was one of an older release, though it kept dialling.

**Cause.** The mark's `Seen` was trusted in a file known to be a copy. A branch that is turned away at its handshake raised no `Seen`.

**Fix.** A lone coordinator notes when its file was found to be a copy, and takes every branch to have been heard until then. A dial in an older protocol raises `Seen`.

**Test.** `TestACoordinatorRestoredFromABackupLeavesOutNoBranchThatItMayHaveHeard` and the end of `TestABranchOfAnOlderProtocolIsNotSaidToHaveABadCertificate`.

**Cost.** After a restore or a move of the folder, a closed branch that is off is missing from windows that began before that.
