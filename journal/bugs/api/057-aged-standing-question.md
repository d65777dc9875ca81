# Bug 57: an aged standing question stopped the next start

**How it showed.** A file of standing questions that had been valid kept the coordinator from starting, once a `since` had left the retention or the five-minute steps.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** The file was checked against the time of the start.

**Fix.** `since` and `until` are left out of the check at the start. They are checked at each asking, where they fail only that question.

**Test.** `test/e2e/standing_restart_test.go`, `test/e2e/standing_ageing_test.go`.

**Cost.** A mistake in such a time shows in `treetop standing` and the log, and not at the start.
