# Bug 938: one transaction of Varnish's did not tell enough

**How it showed.** A restarted ESI part was a request, and its bytes were saved (`varnish-restarted-esi-part`). A retried fetch had the changed URL (`varnish-restart-and-retry`). A failed fetch was dated by its start (`varnish-failed-fetch-misdated`). Bad gzip was a gap (`varnish-bad-gzip-is-a-gap`).

**Found by** a model testing the way from a cache's log to an answer.

**Cause.** `varnishncsa` makes a line from one attempt's records. Those of a failed fetch have no last time, and errors of gzip are text under the tag of its sizes.

**Fix.** The logger hands the page and the URL from one attempt to the next, and dates such a fetch by the ring's last ping. Its own clock would be wrong while it catches up, and would change the lines that a torn append must repeat. Text in place of a packed size is no size.

**Test.** The restarted part in `accesslog.TestRealCachesCountWhatTheyFetch`, `TestARetriedFetchKeepsTheURLThatWasAskedFor` and `deploy.TestAFetchThatFailsCountsWhenItEnded`.

**Cost, and what is left.** The logger copies each transaction once more. Such a fetch's time is right to 2 s. A restarted request still saves nothing itself.
