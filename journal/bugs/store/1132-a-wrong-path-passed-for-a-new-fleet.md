# Bug 1132: a mistyped `--data` passed for a new fleet

**How it showed.** A new branch acknowledged three batches before its link was up, and was restarted under a mistyped `--data`. The answer was exact and empty, though the note listed those batches.

**Found by** a model testing the known issues.

**Cause.** An empty folder set aside the note of another path, so that a second fleet could use the same identities ([320](../../decisions/store/320-repairs-by-evidence.md)).

**Fix.** The note binds every folder, and a second fleet begins by deleting it. Notes that were set aside before are still carried and recalled, so an upgrade puts no such fleet behind.

**Test.** `branch.TestAWrongPathOwesTheNoteUntilTheRightFolderIsBack`, in place of the twin test that asserted the miss.
