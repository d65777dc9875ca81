# Bug 1366: an identity from before an old rotation opened no later stamp

**How it showed.** A `coordinator.pem` from before a rotation that kept no key, as `bae4d86b` made them, cannot open a later stamp. A coordinator that was restored with it heard no witness.

**Found by** a model listing the known bugs.

**Cause.** Such a seal has the same bytes as a stranger's, and a branch no longer showed its chain of authorities.

**Fix.** That of [bug 1364](1364-a-restored-machine-trusts-a-thief.md). The seal still does not open, but the witness proves the rotation, which needs no kept key. The coordinator answers nothing until it has the newest identity, which opens the stamp.

**Test.** `pki.TestACoordinatorFromBeforeARotationThatKeptNoKeyIsShownThat`. It replaces a test which demanded that the old identity itself open the seal.

On real processes, after two rotations by `bae4d86b`, the restored coordinator refused in 8 runs of 8. Where the branch had been connected for only 3 s, it had its receipt in 6 of 15, and the rest were merely incomplete.
