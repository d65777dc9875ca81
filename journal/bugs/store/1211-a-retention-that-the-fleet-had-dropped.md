# Bug 1211: a branch forgot by a retention that the fleet had dropped

**How it showed.** The coordinators were given a longer retention, or none. Until its own flag followed, a branch went on forgetting by the old one, against P128.

**Found by** a model reading the store, as a lead. It was shown by a test, and not on real processes.

**Cause.** A retention that a coordinator had once matched held for good.

**Fix.** A hello with a longer retention stops the ageing, and that is logged. Any poll of a coordinator that agrees with the branch starts it again, so one mistyped coordinator fills no disk.

**Test.** `TestNothingIsForgottenOnceTheFleetKeepsMore`.
