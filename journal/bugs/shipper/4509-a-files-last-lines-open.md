# Bug 4509: a collector drops a file's last lines unnoticed

**Found by** a model fixing [4353](4353-lines-that-a-collector-dropped-left-no-mark.md).

**How it shows.** A collector drops the last lines before a rotation. Answers are exact without them.

**Mended for our examples.** Fluent Bit's lost those lines whenever it was stopped during a rotation. It now reads the rotated file too, under the live name. Fluent Bit then reads that file again after each restart, which is safe since [bug 5100](5100-a-file-read-again-was-a-gap.md). The real program was exact through 30 random stops, kills and rotations, with two files of 420,000 lines, and after an upgrade from the old example.

**What is left.** A collector with other settings can still drop them. A hole shows only between two offsets, and no collector sends a file's final length. So a log that lost its last lines and one that ended before them give the same requests, byte for byte, and only a gap at every rotation would cover the first.

**Test.** `TestAFilesLastLinesThatNeverComeAreAGap`, which is expected to fail.
