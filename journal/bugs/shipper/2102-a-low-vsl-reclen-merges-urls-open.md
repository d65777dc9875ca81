# Bug 2102: a low `vsl_reclen` merges URLs (open)

**How it showed.** With a `vsl_reclen` of 255 or 1,024, a spool counted 20 long URLs as one key, which led with no mark (`varnish-spool-cut-urls`).

**Found by** a model testing the clients and connectors.

**Cause.** Only a URL of 8,191 bytes was doubted. The ring does not give the limit.

**Fix.** In part. A request's account has the size of its head. If the records show less, and none is longer than the URL's, the logger adds `cut` to the line, and it is partly counted. Trimmed spaces go missing too, so up to 64 bytes count only at a limit of 255, or a multiple of 256 or 500.

Over HTTP/2 the account is of packed headers, and is smaller than the records of a URL that lost nine bytes. An ESI part or a restarted request has none that fits. To doubt every URL of 254 bytes would mark the honest ones of a Varnish with our settings.

**Test.** `accesslog.TestOnlyAURLThatVarnishHasCutIsDoubted`. What is left has `TestAURLThatVarnishHasCutIsDoubtedOverHTTP2`, which is expected to fail.

**Cost.** The logger looks for each request's URL, and reads a long one's records again. That was not timed.
