# Bug 61: a branch did not start on a full disk

**How it showed.** A branch that had been answering questions on a full disk failed to start again.

**Cause.** A start could need to write: to move the entries after the log's witness, or to add counters.

**Fix.** The first is in [an earlier entry](171-starting-on-a-full-disk.md). If there is no room to add counters, the branch now starts, answers with zeros for them, and refuses batches until that checkpoint is written.

**Test.** `start_on_full_disk_test.go` and `counter_added_on_full_disk_test.go` in `store`.

**Cost.** None. A new folder still needs room.
