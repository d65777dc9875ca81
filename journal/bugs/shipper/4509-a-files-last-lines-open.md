# Bug 4509: a collector drops a file's last lines unnoticed

**Found by** a model fixing [4353](4353-lines-that-a-collector-dropped-left-no-mark.md).

**How it shows.** A collector drops the last lines before a rotation, as Fluent Bit does if it is stopped meanwhile. Answers are exact without them.

**Cause.** A hole shows only between two offsets. No collector sends a file's final length, so a shorter log gives the same requests.

**Test.** `TestAFilesLastLinesThatNeverComeAreAGap`, which is expected to fail.
