# Bug 2601: a long download passed for no traffic

**How it showed.** One download filled 512 Kb/s for 100 s. After 90 s `traffic` said an exact 0 B. Just after its end it said 432% of the link.

**Found by** a model trying an operator's tasks.

**Cause.** A cache logs a request at its end.

**Fix.** For nginx, [the module](../../decisions/shipper/2600-counting-inside-nginx.md) writes what a request has fetched every 2 s. Varnish and Squid still tell only at the end.

**Test.** `accesslog.TestALongDownloadCountsWhileItIsFetched` and `TestAWebSocketCountsWhileItIsOpen`.
