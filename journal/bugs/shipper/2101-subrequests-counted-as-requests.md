# Bug 2101: subrequests counted as requests

**How it showed.** A server with slices bypassed the spool, and its own log was followed. Three downloads of 10 MB were an exact 30 requests (`subrequests-count-as-requests`).

**Found by** a model testing the clients and connectors.

**Cause.** The spool's `log_subrequest on` reaches every log, and a slice's line looks like its request's.

**Fix.** If nginx's settings make subrequests and write them to a log, its lines count with a gap, whose reason says what to change. So do an import's. No field tells the lines apart, so they cannot be left out. A block that also writes to a spool is not judged, or each move would be a gap.

**Test.** `setup.TestWhichLogsGetSubrequests` and `ship.TestLinesThatMayBeSubrequestsAreAGap`.

**Cost.** A follower with new lines reads the settings once more every 10 s. It goes by today's files, so older lines can get a needless gap, and none is given between a mend and its reload.
