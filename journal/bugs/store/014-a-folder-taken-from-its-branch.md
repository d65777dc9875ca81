# Bug 14: two branches wrote to one folder

**How it showed.** With `lock` deleted, or the folder moved aside for a restore, a second writer got in, and acknowledged batches vanished.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** The lock was on a file, and the store reached its files by their paths.

**Fix.** The lock is on the directory. Before it opens, renames or removes a file, and before it acknowledges, the store checks that its path still leads there. If its newest log file is deleted under it, it refuses that batch and writes a checkpoint.

If an older release has left its `lock` file, the store locks that too. Only testing it let that release start beside an upgraded branch that had not yet written.

The check and the step are two system calls, so a folder that is swapped just between them is still touched once.

**Test.** `store/lock_removal_test.go` and `store/lock_releases_linux_test.go`.

**Cost.** Two `stat` calls for each group of batches. On a network file system a directory's lock may hold only within one machine.
