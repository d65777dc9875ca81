# Bug 2281: the doctor never tried a coordinator that the settings added

**How it showed.** With no UDP to a coordinator that `treetop settings` had added, it said "connected to 1 of 1", and exited with 0.

**Found by** a model testing the operator's tools.

**Cause.** It took the coordinators from the branch's flags alone.

**Fix.** A branch's `/readyz` lists those that it dials, and the doctor tries each.

**Test.** `TestTheDoctorChecksWhatARunningNodeUses` in `cmd/treetop`.
