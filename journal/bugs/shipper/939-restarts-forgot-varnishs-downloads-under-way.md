# Bug 939: restarts forgot Varnish's downloads under way

**How it showed.** A restart of the shipper lost a download's saving (`varnish-saving-lost-at-restart`), and one of the logger was a gap (`varnish-logger-restart-long-request`).

**Found by** a model testing the way from a cache's log to an answer.

**Cause.** The parser's unpaired lines, and the logger's first records of a long request, were only in memory.

**Fix.** The shipper saves the first with its position. The logger saves the second in its runtime folder, which lasts as long as the ring can.

**Test.** `accesslog.TestARestartAtAnyLineChangesNoSaving`, and the request that has begun to log in `deploy.TestVarnishsLoggerCopiesAllOrSaysSo`.

**Cost, and what is left.** The state grows by about 45 bytes for each such download, up to 4,096. At worst that takes 8 ms for each commit (`BenchmarkFullestMemory`).
