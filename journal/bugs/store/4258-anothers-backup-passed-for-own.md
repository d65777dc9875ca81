# Bug 4258: another branch's backup passed for a branch's own

**Found by** a model testing a branch's store, and one testing the operator's tools.

**How it showed.** Two branches had one `--backup-dir`. The second always found a fresh backup, took none, and said that all was well.

**Cause.** Backups were known by name and time alone, and both branches wrote one temporary file.

**Fix.** A branch reads each file's owner, and counts or removes only its own. The temporary file has the branch's name, and a number is claimed by an exclusive create.

**Test.** `TestBranchesThatShareAFolderEachKeepTheirOwnBackups`.

**Cost.** Each look reads the state of the files down to the branch's newest.
