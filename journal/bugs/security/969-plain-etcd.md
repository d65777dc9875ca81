# Bug 969: a plain etcd off loopback was accepted

**How it showed.** In `plain-etcd-off-loopback`, a coordinator used `http://` across a network, and said nothing.

**Found by** a model testing the known bugs.

**Cause.** Only listeners were checked.

**Fix.** The start is refused, unless `--etcd-plain` is given.

**Test.** Two rows of `TestNodeFlagsAreChecked`.

**Cost, and what is left.** Such a fleet needs one setting before its upgrade. A coordinator cannot tell whether etcd asks other clients for certificates.
