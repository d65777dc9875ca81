# Bug 1400: a disk that hung while a loss was saved stopped every reply

**How it showed.** In a unit test, the write of an accepted loss hung. No snapshot could be pinned, so the branch could not even say hello, or that it was behind.

**Found by** a model mending bug 1014.

**Cause.** A debt and a generation were saved under the lock that makes a snapshot agree with its generation.

**Fix.** Changes take turns under a lock of their own. While a loss is being accepted, a snapshot that is still behind has the old generation, so no coordinator puts its debts back.

**Test.** `branch.TestSnapshotsArePinnedWhileALossIsSaved`. `branch.TestNoSnapshotHasHalfOfAnAcceptedLoss` guards what the lock was for.
