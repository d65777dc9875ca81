# Bug 1803: closing a snapshot read the disk under the lock

**How it showed.** By reading only. Closing a long question's snapshot read all of its spilled undo log under the store's write lock. If the system had evicted that, every batch and reply waited for the disk.

**Found by** a model fixing bug 1402.

**Cause.** The entries were read to learn which slots to take out of the index.

**Fix.** With a spill, the index itself is searched, as it already was after damage.

**Test.** `store.TestClosingASnapshotReadsNoSpill`.

**Cost.** The search took 57 ms for 5 million slots on a busy machine. It runs only while there is a spill.
