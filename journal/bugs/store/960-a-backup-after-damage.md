# Bug 960: a backup after damage replaced a good one

**How it showed.** The case `backup-after-damage-replaces-good` failed on real processes.

**Found by** a model testing backups.

**Cause.** A baseline that was dropped for damage looked like one that had been retired.

**Fix.** The manifest records such drops, and a file that has the baseline is kept.

**Test.** `store.TestABackupWithoutADamagedBaselineIsNoSubstitute`.

**Cost, and what is left.** Backups over that file fail until the retention passes the baseline.
