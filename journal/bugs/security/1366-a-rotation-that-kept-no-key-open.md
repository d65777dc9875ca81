# Bug 1366: an identity from before an old rotation opens no later stamp (open)

**How it showed.** A `coordinator.pem` from before a rotation that kept no key, as `bae4d86b` made them, cannot open a later stamp. A coordinator that is restored with it hears no witness. This was shown on the seals, and not on processes.

**Found by** a model listing the known bugs.

**Cause.** Such a seal has the same bytes as a stranger's, and a branch no longer shows its chain of authorities.

**Why it is open.** To show the chain again is a change of the handshake. That was not tried.

**Test.** `pki.TestAStampOpensAtACoordinatorFromBeforeARotationThatKeptNoKey`, marked as expected to fail.
