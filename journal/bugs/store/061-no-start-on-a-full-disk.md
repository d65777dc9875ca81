# Bug 61: a branch did not start on a full disk

**How it showed.** A branch that had been answering questions on a full disk failed to start again.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** A start could need to write: to move the entries after the log's witness, or to add counters.

**Fix.** The first is in [an earlier entry](../../decisions/store/171-starting-on-a-full-disk.md). If there is no room to add counters, the branch now starts, answers with zeros for them, and refuses batches until that checkpoint is written.

That checkpoint can fail after renaming its state file. At first the start then swept away the files that it named, and the folder was damaged. Now nothing is swept until it has succeeded.

**Test.** `store/recover_full_disk_test.go`, `store/counters_filling_disk_test.go` and `store/counters_full_disk_test.go` in `store`.

**Cost.** None. A new folder still needs room.
