# Bug 117: the pki commands did not sync what they wrote

**How it showed.** It was found by reading. A power cut after `pki rotate` or `pki issue` could empty `coordinator.pem`, or lose the record by which a certificate is revoked.

**Cause.** Bundles, and a name's first entry in `issued.crt`, were left to the page cache.

**Fix.** The coordinators' bundle and each replacement are synced before they are published. `pki issue` syncs the rest before it succeeds.

**Test.** `TestWhatThePKIAndTokenCommandsWriteSurvivesAPowerCut` runs the commands under `strace`, and checks that each file and folder is synced after its last change, and each replacement before it is published.

**Cost.** One `fsync` for each new bundle, and four for each that is replaced.
