# Bug 1402: a damaged spill of the undo log ended the branch

**How it showed.** In a unit test, the file with a long question's undo log was changed, or could not be read. The process ended.

**Found by** a model reviewing the design.

**Cause.** A broken seal panicked, and nothing caught a fault in the mapped file.

**Fix.** The snapshots that may need that entry are lost, as when the log outgrows its room. Later ones go on. If a checkpoint or a window's edge needs the entry, the branch still restarts, since only the log can then supply it.

**Test.** `store.TestADamagedSpillLosesOnlyTheSnapshotsThatNeedIt`.
