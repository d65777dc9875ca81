# Bug 2280: the doctor passed a node that could not use its identity file

**How it showed.** After `rotate --stolen`, root copied `coordinator.pem` with its own ownership. The service could not read it, and went on with the stolen key. `sudo treetop doctor` said `ok identity`.

**Found by** a model testing the operator's tools.

**Cause.** The doctor read the file itself, as root, and never asked the node.

**Fix.** Each node's `/readyz` has `identity_trouble` while its file is not what it uses, and the doctor fails on that. The look that already logs this each second sets it, so a probe never waits for the disk.

**Test.** `TestTheDoctorChecksWhatARunningNodeUses` in `cmd/treetop`.
