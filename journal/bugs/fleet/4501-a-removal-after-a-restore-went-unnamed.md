# Bug 4501: a removal after a restore went unnamed

**Found by** a model testing the operator's tools.

**How it showed.** A shop counted after the last backup, and was removed after the restore. Its window was exact without it, and had no `removed`.

**Cause.** `removedFrom` trusted the last contact in a store that was known to be a copy.

**Fix.** As for closed shops, any may have been heard until the restore. [4504](4504-a-removal-that-a-backup-hides.md) is what remains.

**Test.** `TestABranchThatIsRemovedAfterARestoreIsNamedInWindowsSinceTheBackup`.

**Cost.** A window that begins before a restore also names shops that were removed long ago, with their last contact.
