# Bug 4057: a backup replaced the only copy of a removed shop's totals

**Found by** a model testing operators' tasks.

**How it showed.** After the runbook for a lost data centre, the next backup overwrote the old one, and a removed shop's months were gone.

**Cause.** The runbook left out the totals, and the backup compared only the periods of the two files.

**Fix.** The new backup gets all that the old one has besides, and says so. A restore merges. The runbook names both files.

**Test.** `TestABackupOfTotalsKeepsAllThatTheFileHad` and `TestARestoreAddsToWhatIsStored`.

**Cost.** A backup reads the old file too, as before, and decodes the records that differ.
