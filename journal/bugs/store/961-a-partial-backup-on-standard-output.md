# Bug 961: a partial backup succeeded on standard output

**How it showed.** The case `backup-to-stdout-of-emptied-branch` failed on real processes.

**Found by** a model testing backups.

**Cause.** The only guard was a comparison with an older file.

**Fix.** The archive says what it lacks, and the command fails without `--force`.

**Test.** `TestABackupOfAnEmptiedBranchFailsOnStandardOutput`.

**Cost, and what is left.** A partial backup to a new file still succeeds, with a warning.
