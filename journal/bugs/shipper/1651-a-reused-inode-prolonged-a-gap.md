# Bug 1651: a reused inode prolonged a gap

**How it showed.** `TestAnOldWorkerIsABreakForAReaderThatCannotWatchItsFile` failed once: the gap outlasted the worker.

**Found by** the full suite.

**Cause.** A spool that had lost its path was known by its inode's number. Any file of any worker with that number passed for it, even on another disk. That this caused the failure is an inference.

**Fix.** It is also known by its time of birth. The tests no longer keep the number in use.

**Test.** `spool.TestALaterFileWithTheSpoolsNumberIsNotTheSpool`.

**Cost, and what is left.** A file system with no times of birth has only the number.
