# Bug 4265: an import counted half a line

**Found by** a model testing the connectors.

**How it showed.** A buffered writer was inside the live log's last line. The piece counted under a false key, and the next run passed over the rest.

**Cause.** A last line with no newline was always taken for whole.

**Fix.** If the file has a writer, the piece is left for the next run or the shipper, and the import says so. Where the kernel does not tell, a file that has changed in the last hour is taken to have one.

**Test.** `TestAnImportLeavesALineThatIsBeingWritten`.

**Cost.** None.

**A model testing the fix** found that another user's fresh copy of an old log lost its last line. A file whose lines are an hour older than its last change is now taken for finished (`TestACopyOfAnOldLogKeepsALastLineWithNoNewline`).
