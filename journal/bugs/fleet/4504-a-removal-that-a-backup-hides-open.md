# Bug 4504: a removed shop goes unnamed if the backup is older than its first count

**Found by** a model fixing [4501](4501-a-removal-after-a-restore-went-unnamed.md).

**How it shows.** A shop first counts after the last backup, and is removed after a restore without having connected again. `removed` does not name it. By reading, a monthly report also goes by the backup's last contact, and so does any answer after etcd is restored.

**Cause.** The restored mark says that the shop has counted nothing.

**To try.** At a removal, note in the mark that the shop has not been heard since the restore. Raising its last contact instead would leave reports incomplete for good after a plain move of the folder.

**Test.** `TestABranchThatFirstCountedAfterTheBackupIsNamedOnceItIsRemoved`, which is expected to fail.
