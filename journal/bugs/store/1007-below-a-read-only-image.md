# Bug 1007: a branch did not start below a read-only image

**How it showed.** In the case `read-only-root`, the data was on a writable disk mounted below squashfs. Each start ended with `invalid argument`.

**Found by** a model comparing the code with the systems that it runs on.

**Cause.** A start syncs every folder above the data, and squashfs has no such operation.

**Fix.** A parent that is read-only or cannot be synced is passed over, since the branch has made nothing in it.

**Test.** `store.TestAFolderOpensBelowAReadOnlyImage`.
