# Bug 116: join replaced the only identity

**How it showed.** Another fleet's invitation for a branch of the same name overwrote the branch's key, and the secret that its data folder needs.

**Found by** the readers of `368bc46`, who [suspected it](../../checks/258-the-suspicions.md).

**Cause.** `join` compared only the names.

**Fix.** It compares the fleet's secret before it writes, and renames a file that it cannot read instead of replacing it.

**Test.** `TestJoiningDestroysNoIdentity`.

**Cost.** The invitation is used up by then, but the same machine can run it again.
