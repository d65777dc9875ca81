# Bug 2102: a low `vsl_reclen` merges URLs

**How it showed.** With a `vsl_reclen` of 255 or 1,024, a spool counted 20 long URLs as one key, which led with no mark (`varnish-spool-cut-urls`).

**Found by** a model testing the clients and connectors.

**Cause.** Only a URL of 8,191 bytes was doubted. The ring does not give the limit.

**Fix.** In part. A request's account has the size of its head. If the records show less, and none is longer than the URL's, the logger adds `cut` to the line, and it is partly counted. Trimmed spaces go missing too, so up to 64 bytes count only at a limit of 255, or a multiple of 256 or 500.

Over HTTP/2 the account is of packed headers, and is smaller than the records of a URL that lost nine bytes. An ESI part or a restarted request has none that fits. To doubt every URL of 254 bytes would mark the honest ones of a Varnish with our settings.

**Test.** `accesslog.TestOnlyAURLThatVarnishHasCutIsDoubted`. What is left has `TestAURLThatVarnishHasCutIsDoubtedOverHTTP2`, which is expected to fail.

**Cost.** The logger looks for each request's URL, and reads a long one's records again. That was not timed.

**Fixed.** The logger reads `vsl_reclen` in the manager's shared memory, and doubts each host or URL that fills a record, in requests, ESI parts, restarts and their fetches. The inference from sizes is deleted.
The parameter's offset differs by release, so it is found by the allowed ranges of four neighbours, which must fit just once. If they do not, each URL of 254 bytes or more is doubted.

| First try | What it missed |
| --- | --- |
| Mark only requests. | A part that misses adds nothing by its own line, so its fetch counted under the cut key with no mark. |
| Seek the URL's length among the parameters, from 255 up. | Limits below 255. |
| Use the present value. | `param.set` between a request and its reading. The logger now keeps former values, and the step that raises the limit after a start notes when it did. |

A whole URL that just fills its record is now doubted too: over HTTP/2 it has the same records as a longer one. A limit that is set and undone while the logger does not look is unseen.
The tests are `accesslog.TestAURLThatVarnishHasCutIsDoubtedOverHTTP2`, `TestACutURLIsDoubtedAtAnyLimitAndInAnyRequest` and those in `varnish/params_test.go`.
