# Bug 4255: a dead or hung disk of backups stopped its branch

**Found by** models testing guards, and following leads.

**How it showed.** With a `nofail` disk that did not mount, the branch never started. With one that hung, `/readyz` never replied, no warning came, and SIGTERM did not end the branch.

**Cause.** The folder was a `StateDirectory`, which implies `RequiresMountsFor`. `/readyz` read the folder itself, and the stop waited for the backups' goroutine.

**Fix.** The unit only allows the folder. While a disk in fstab is missing the folder is root's, so that backups fail with a warning and do not land beside the data. One goroutine touches the folder, the rest read what it last saw, and a stop waits 5 s for it.

**Test.** `TestAHungFolderOfBackupsStopsNothingAndIsReported` and `TestTheBranchStartsWithoutTheDiskOfItsBackups`.

**Cost.** `/readyz` learns of a file that someone has removed only at the next look, within 30 minutes.

**A model testing the fix** found that backups landed on the data disk while their own was missing. `ReadWritePaths` makes the folder a mount for `ExecStartPre` too, so the unit now looks at the mounts of process 1. Only a run under systemd shows this, and the tests have none.
