# Bug 1040: a restore by root left files that the branch could not open

**How it showed.** `restore-leaves-roots-files`: with a data folder that is a mount point, the restored branch refused all updates.

**Found by** a model testing the operator's tools.

**Cause.** systemd mends owners only if the folder's own is wrong.

**Fix.** Each file is given to the folder's owner as it is created.

**Test.** `TestWhatRootRestoresBelongsToTheFoldersOwner`.
