# Bug 963: a revocation on a copy of etcd was not stored

**How it showed.** The case `revoke-on-copy-not-stored` failed on real processes.

**Found by** a model testing headquarters.

**Cause.** An outdated store took a revocation only if it had a veto.

**Fix.** A copy takes it too, and the reply says when it is not in force.

**Test.** `roster.TestACopyStoresARevocationBeforeItIsAccepted`.

**Cost, and what is left.** None is known.
