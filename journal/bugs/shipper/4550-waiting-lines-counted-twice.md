# Bug 4550: after copytruncate, waiting lines counted again in place of later ones

**Found by** a model testing the fix of bug 4352.

**How it showed.** Lines waited for a flag through three rotations by copytruncate. The first day's counted four times, and the others never.

**Cause.** Open files were kept by a span's inode and offset, which copytruncate gives to every day's lines. So the checksum was skipped. An open log that had been emptied and filled again was trusted in the same way.

**Fix.** Files are kept by the span's index. After each read, the span's first 512 bytes must still be in their place, or the file is sought again.

**Tests.** `TestWaitingLinesCountOnceThroughCopiesAndTruncations`, `TestWaitingLinesAreNotReadFromALogThatHasFilledAgain`.

**Cost.** One small read for each span, only while lines wait.
