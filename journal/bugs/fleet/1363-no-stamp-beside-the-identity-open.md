# Bug 1363: a coordinator's identity is no witness (open)

**How it showed.** A branch was added while none was connected. `fleet.db` then went back, or the folder was lost, and an answer was exact without that branch. The disk with `coordinator.pem` had survived.

**Found by** a model listing the known bugs.

**Cause.** Only branches and the coordinators' folders keep a stamp. In the hour after its certificate was signed, a coordinator with a new folder does not even wait 25 s for a witness.

**Why it is open.** A stamp beside the identity would show the loss, but the package keeps that folder read-only. No fix was tried. If the whole machine goes back, none is possible.

**Test.** `TestALostChangeIsNoticedIfTheIdentitysDiskSurvives`, marked as expected to fail.
