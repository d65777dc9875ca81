# Bug 4551: waiting lines were lost when rotation moved their file to another folder

**Found by** a model testing the fix of bug 4352.

**How it showed.** With logrotate's `olddir`, 57 of 257 lines counted after the flag, and the gap said that a file was deleted.

**Cause.** The files were sought only beside the log, and where `--rotated` says.

**Fix.** Each span notes the folder in which its open file now is, and the search includes that one.

**Not covered.** A file that is copied to another folder, or moved while the shipper is down, still needs `--rotated`, as all its lines do.

**Test.** `TestWaitingLinesAreFoundInTheFolderThatRotationMovesThemTo`.

**Cost.** One `readlink` for each span at each reading, only while lines wait.
