# Bug 4109: the restore of an empty backup needed a person

**Found by** a model testing the clients.

**How it showed.** A shop was backed up before its first batch, and later restored beside its note. After the whole replay it stayed behind until somebody accepted a loss.

**Cause.** A note explains a restore only if it has followed one of the folder's runs, and that folder had none.

**Fix.** A folder with no batch is related to any note that has followed a run, as a new disk would be.

**Test.** `TestABackupFromBeforeTheFirstBatchNeedsOnlyTheReplay`.

**Cost.** None.
