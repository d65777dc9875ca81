# Bug 2421: Varnish's stop cut off a restarted request, or a lone fetch, with no mark

**How it showed.** Varnish was stopped 10 s and 16 MB into a download, and the answer was exact without it. VCL had restarted the request. Or the request had ended and its fetch went on, after a HEAD, a stale hit or a client that left (`varnish-stop-unmarked`).

**Found by** a model testing the access logs.

**Cause.** [The mark for a stop](2105-a-stop-drops-what-is-under-way.md) knew only the transactions that a session had started, and forgot each at its end.

**Fix.** A transaction that ends hands its place on to its restart, its retry, or a fetch that has not ended. That last needs the logger to have read all since the request began, or a fetch that the ring had overwritten would mark the next stop.
An idle stop after each kind of traffic in `TestRealCachesCountWhatTheyFetch` left no mark.

**Test.** `accesslog.TestOnlyAStopOfVarnishThatCutsOffADownloadIsDoubted`, and `varnish.TestAFetchThatMayHaveEndedUnseenMarksNoStop`.

**Cost.** One more entry in a map while such a transaction lasts, which was not timed. A stop that cuts off only a fetch marks `requests` too, though that is whole.
