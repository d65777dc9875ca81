# Bug 2502: a busy logger paused with records unread

**How it showed.** At 20,000 to 23,000 hits a second, Varnish's logger lost 1 to 11% in six of six runs, with a gap. Before the fix of [bug 2424](2424-a-lagging-logger-did-not-stop.md) it was exact in five of six.

**Found by** a model testing that fix, which caused it.

**Cause.** A step ended after an eighth of the ring, and the logger then slept for 250 ms.

**Fix.** Only a logger that is stopping leaves records unread. At 22,000 a second it was then exact in three of three runs, and without this in none.

**Test.** `varnish.TestOnlyALoggerThatIsStoppingLeavesRecordsUnread`.
