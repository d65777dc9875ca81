# Bug 1272: three holes in the mends of logs

**How it showed.** `honest-line-taken-for-cut`: in some formats, a backlog's line with a bracket in its agent was dropped with a gap. 1252 caused that. `old-worker-and-new-outbox`: an old worker's request was missing from an exact window, after a lost outbox or an emptied spool. `buffer-ends-before-reload`: so were buffered requests, after `buffer=` was taken out with no reload.

**Found by** a model testing those mends.

**Cause.** Any bracket passed for the time's. The old worker was remembered only if both the position and the header had it. The settings' file passed for what nginx had loaded.

**Fix.** A time must follow the bracket. Either of the two restores the other. Each worker keeps the buffer under which it was first seen.

**Test.** `accesslog.TestABracketInAnAgentIsNoSecondTime`, `spool.TestAnOldWorkerOutlastsThePositionOrTheHeader` and `setup.TestABufferLastsAsLongAsItsWorkers`.

**Cost, and what is left.** The workers' buffers are forgotten at the shipper's restart, and the packaged shipper cannot see workers (1257).
