# Bug 4504: a removed shop goes unnamed if the backup is older than its first count

**Found by** a model fixing [4501](4501-a-removal-after-a-restore-went-unnamed.md).

**How it shows.** A shop first counts after the last backup, and is removed after a restore without having connected again. `removed` does not name it. By reading, a monthly report also goes by the backup's last contact, and so does any answer after etcd is restored.

**Cause.** The restored mark says that the shop has counted nothing.

**Fix.** A start on a restored store notes the branches of its roster, with the time, before the roster can change. Each may have counted until then, unless it has been heard since. Backups have that record, and with etcd the other coordinators read it when they start. Answers and reports name such a shop in `removed`.

Raising its last contact instead would leave reports incomplete for good after a plain move of the folder. A field in the mark was weighed too, but it would add to every mark's format for a rare event.

**Test.** `TestABranchThatFirstCountedAfterTheBackupIsNamedOnceItIsRemoved`.

**Cost.** About 25 bytes for each shop, until the next start. A shop that never connects is named too if it is removed after a restore, with a `last_seen` in 1970. Shops that left before the backup are no longer named, as they were since [4501](4501-a-removal-after-a-restore-went-unnamed.md).
