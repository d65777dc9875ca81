# Bug 2886: a loss while Squid stops is unseen

**How it showed.** An `access_log none` before the spool's line matched only one download, which was under way at a restart. The answer was exact without it.

**Found by** a model testing the spools of Squid and Varnish.

**Cause.** Squid counts a request at its end, and the last question comes before the stop.

**What failed.** Three connections that were opened before the stop got no count during it, so the keeper cannot go on asking. We first feared that Squid's page `active_requests` would make false gaps, since it judges every restart.

**Fix.** The last question also reads that page. Once the run has ended, the spool must have as many further lines of requests that had begun by then. A line's new field `ms=` gives its start, so that a later request's line cannot stand in for a lost one.
With Squid 5.7, each listed request got its line at the stop: downloads, a tunnel, half a POST, and requests that waited for the origin, also with two workers, pipelining and collapsed forwarding.

**What is left** is a request that begins after the last question, in the instant before the signal or on a connection that was already open. If it is the first of its run to go missing, nothing at all remembers it, as after a kill: `spool.TestALossAfterTheLastQuestionToAKilledSquidIsTheTwinOfNoRequest`.

**Cost.** A Squid that is killed during its stop, with requests under way, leaves a gap. Those requests really are missing.

**Tests.** `deploy.TestALossWhileSquidStopsIsAGap`, and its control `TestADownloadThatSquidsStopCutsShortIsNoGap`.
