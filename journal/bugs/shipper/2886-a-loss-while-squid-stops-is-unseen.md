# Bug 2886: a loss while Squid stops is unseen (open)

**How it showed.** An `access_log none` before the spool's line matched only one download, which was under way at a restart. The answer was exact without it.

**Found by** a model testing the spools of Squid and Varnish.

**Cause.** Squid counts a request at its end, and the last question comes before the stop.

**Fix.** None. Three connections that were opened before the stop got no count during it, so the keeper cannot go on asking. Squid's page `active_requests` could say how many lines are still due. That was not built: it would judge every restart, and a request that begins after that page would still be unseen.
After a kill nothing at all remembers such a request: `spool.TestALossAfterTheLastQuestionToAKilledSquidIsTheTwinOfNoRequest`.

**Test.** `deploy.TestALossWhileSquidStopsIsAGap` is expected to fail.
