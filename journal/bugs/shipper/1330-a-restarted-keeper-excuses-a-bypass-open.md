# Bug 1330: a restarted keeper excuses a bypass (open)

**How it showed.** An exact answer lacks requests. A block that fetches nothing stops logging to a spool that this release has not set up, and a keeper that cannot write the spool's folder restarts.

**Found by** a model testing the mends of logs.

**Cause.** The list of 1307 cannot be saved, so each start makes it anew.

**Fix.** None has been tried.

**Test.** `TestAKeeperThatCannotSaveItsListExcusesNoLaterBypass`, which is expected to fail.
