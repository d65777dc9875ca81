# Bug 2971: a second start under another path left a wait

**How it showed.** A shipper was running, and was started again by hand with the same `--data`. The log's path was misspelt, relative to another folder, or a link to the file. That start was refused, and answers stayed incomplete until `retire-feed`, as its message says.

**Found by** a model trying the fix of [2900](2900-a-refused-shippers-log-was-left-out.md).

**Cause.** Another path is taken for another log, which the branch must await.

**Fix.** A link to a log that is being shipped is a second start, and reports nothing. A path with no file, live or rotated, has no lines to miss. Such a start says so, and stays until a file comes or it is stopped; only a file makes it report the wait. With `--once` it ends at once.

To report nothing and end would have left out a real log that comes later.

**Tests.** `e2e.TestASecondStartUnderAnotherPathLeavesNoWait`, `ship.TestALogThatIsGivenARunningShippersOutboxIsAwaitedOnceItExists`.

**Cost.** A misspelt second start must be stopped by hand.
