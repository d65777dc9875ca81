# Bug 1365: no rotation changes the hash secret (open)

**How it showed.** A stolen identity still has the fleet's hash secret after `rotate --stolen`. That opens the stamp in a dial, and allows a search for keys whose hashes collide. No such search was run.

**Found by** a model listing the known bugs.

**Cause.** Every stored id of a key, and the fleet's prefix in etcd, depend on it.

**Why it is open.** A new secret needs every branch to rewrite its data. That was not tried.

**Test.** `pki.TestARotationAfterATheftChangesTheHashSecret`, marked as expected to fail.
