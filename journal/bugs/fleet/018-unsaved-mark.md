# Bug 18: a mark that had been answered was lost in a kill

**How it showed.** After a kill, a coordinator counted a rolled-back branch at less than it had already answered.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** Marks were written in the background, and with etcd not at all while that was down.

**Fix.** Every answer waits for `Ledger.Save`, which syncs the marks to `fleet.db`, or to etcd if that fails. Answers that wait together share one write.

**Test.** `test/e2e/etcd_marks_test.go`, `roster.TestSavingNeedsOneOfTheTwoStores`.

**Cost.** Each answer waits for a save. With every mark risen, on a busy machine, one took 2 ms for 1 branch, 25 ms for 2,400 and 153 ms for 16,384 (`BenchmarkSaveMarks`). A coordinator that can write nowhere, such as a single one on a full disk, gives 503.

**Tests that are gone.** Commit `88096316` took out `TestSavingNeedsOneOfTheTwoStores`.
