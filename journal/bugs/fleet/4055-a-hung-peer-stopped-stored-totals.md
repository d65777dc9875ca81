# Bug 4055: a coordinator that waited for another stored no more totals

**Found by** a model following leads.

**How it showed.** The path between two coordinators dropped large packets, and the active one fetched nothing more.

**Cause.** The keeper merged the other's totals before its own pass, with no time limit.

**Fix.** Merging has its own goroutine, and 30 s for each request. A listing's version starts at random, so that a restart cannot repeat one.

**Test.** `TestAForwardedRequestWaitsForWorkAndNotForADeadConnection`, in package `mirror`, shows that such a request ends.

**Cost.** None.
