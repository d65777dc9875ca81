# Bug 4052: a stored month stayed whole after its shop's past had changed

**Found by** models testing imports and operators' tasks.

**How it showed.** After a second import, a backlog, late lines or a gap, a report said `stored` and exited with 0, with 0 requests for 500. So did its days, even while the shop was up.

**Cause.** The keeper guessed from signs in its memory. It missed a change during a restart, or between two looks, and passed over entries that had no flaw.

**Fix.** The branch tells of each change: [decision 4050](../../decisions/fleet/4050-revisions-of-the-past.md).

**Test.** `TestEveryStoredRowIsWhatTheShopHadReported`, `TestAMonthStaysStoredThroughOrdinaryLifeAndIsMendedAfterAnImport` and `TestAnEndedHourChangesOnlyUnderALaterRevision`.

**Cost.** See the decision.
