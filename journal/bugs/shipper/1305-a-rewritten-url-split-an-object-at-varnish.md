# Bug 1305: A rewritten URL split an object at Varnish

**How it showed.** With a `vcl_recv` that takes `?utm` from the URL or sets the host, an object's requests counted under one key and its `bytes_missed` under another, unless the site included `treetop.vcl`.

**Found by** a model listing the known bugs.

**Cause.** A fetch's records have only the changed URL.

**Fix.** The logger gives a fetch its request's host and URL. A fetch that ends first waits for its request, and counts when that ends, as at nginx and Squid. Those that still wait at the end of a run are written then. The spool's header says from which place fetches have waited, or the first logger after an upgrade would write again those of the downloads under way.

**Test.** `accesslog.TestAFetchCountsUnderTheURLThatWasAskedFor`; `deploy.TestAFetchCountsThoughItsDownloadNeverEnds` and `TestAFetchThatAnEarlierLoggerWroteIsNotWrittenAgain`.

**Cost, and what is left.** While a miss is being sent, the logger saves its file in the runtime folder after each copy. A power cut takes the fetches of downloads under way. A request that VCL restarted still counted under the changed URL, apart from its first fetch. [1320](1320-a-fetch-that-waits-is-miscounted.md) mends that, and three miscounts that this fix caused.
