# Bug 973: a store that a file had just begun beat the true one

**How it showed.** In `accept-prefers-stale-file`, `accept-roster` kept a stale file's roster and wrote off the true copy. In `empty-folder-vetoes-good-etcd`, the copy of such a store vetoed the etcd that was put back.

**Found by** a model testing headquarters.

**Cause.** A start applies its file to an empty store before any witness has come. That state then counted like any other.

**Fix.** A recovery passes over copies that the store knows. A state with that one change, which witnesses have vetoed, gives way to a store that knows them, and hands over its revocations.

**Test.** `roster.TestARecoveryPrefersACopyToAStoreThatAFileHasBegun` and `TestAFalseStartDoesNotVetoTheStoreThatIsPutBack`.

**Cost, and what is left.** If no witness came before the store was put back, the copy still vetoes, since it may be the true one.
