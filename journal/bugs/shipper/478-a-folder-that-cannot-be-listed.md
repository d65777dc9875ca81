# Bug 478: A folder that the shipper could not list passed for an empty one

**How it showed.** A folder that `--rotated` named had the mode 0700. A replay gave up lines that were in it as lost. Where nginx wrote to such a folder, the exact answer lacked its lines and had no `not_fed`.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** `filepath.Glob` ignores every error in reading a folder.

**Fix.** The shipper expands its globs itself, and treats such a folder like a file that it cannot read. It ships the other files, reports that it has not caught up, and gives up no batch.

**Test.** `ship.TestAFolderThatCannotBeListedIsNotEmpty`.

**Cost.** A glob such as `*/access.log` that also meets an unrelated closed folder now gives `not_fed`, until it is narrowed. The error names the folder. `lost+found` is passed over.
