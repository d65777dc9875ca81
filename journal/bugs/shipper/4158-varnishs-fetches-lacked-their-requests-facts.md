# Bug 4158: Varnish's fetches lacked their requests' facts

**Found by** a model testing the intake.

**How it showed.** The first miss of a private object was not `uncacheable`. Piped bytes had no origin. Clients and agents were those that VCL left. A 502 that was retried was missing from the origins.

**Cause.** A request and its fetch each know half, and the logger handed on only the host and the URL.

**Fix.** A fetch also gets its request's client, its agent from before VCL, its status and its handling. A pipe's request gets its backend. The parser counts `uncacheable` on the fetch of a plain miss, and a retry as a fetch of its own. A line that lacks such a fact, as an earlier logger's may, leaves that counter or space partly counted.

**Test.** `accesslog.TestEachSourceCountsWhatItsClientAndItsOriginsRecorded`, `TestWhatAnEarlierLineDoesNotShowIsMarked`. `TestRealCachesGiveTheOtherSpaces` expected Varnish's wrong 0, and now expects the other caches' 1.

**Cost.** About 23 bytes a line.
