# Bug 5101: a kill with only new requests under way left no mark

**Found by** a model going through the known issues' "What cannot be noticed".

**How it showed.** A download began, and its cache was killed within 100 ms (nginx), 3 s (Varnish) or 1 to 5 s (Squid). The answer was exact and unmarked without it.

**Cause.** Each cache's witness passed over young requests, though something remembered them or the kill.

**Fix.**

| Cache | Now |
| --- | --- |
| nginx | A worker writes its slot at a request's start, not 100 ms later. It clears the slot at most once in 100 ms, and at its exit. |
| Varnish | Any transaction that has begun and not ended at the run's end is marked. The rule about pings is deleted. |
| Squid | The watch of [bug 4175](4175-a-killed-squid-5-with-several-workers-leaves-no-mark.md) covers every Squid that has answered once. A run that its unit has asked before a stop is still judged by that answer. |

Squid keeps no record of a request's start, so an idle kill and one just after a request began leave the same bytes. Both are now marked. Mapping nginx's slots into memory would have saved the writes, but a full disk could then crash a worker.

**Tests.** `deploy.TestAKillJustAfterADownloadBeganLeavesTheCountersPartlyCounted`, and `accesslog.TestAKilledVarnishsDownloadIsDoubtedBeforeItsNextStart`, which no longer waits for a ping.

**Cost.** A worker of nginx makes at most about 20 more writes of 8 bytes a second. A kill of an idle Squid, or of nginx within 0.4 s of a burst, leaves the counters partly counted. Neither needs a person.

**What is left.** Squid's kill goes unmarked if the keeper was down or could not see its processes, and no listed request was cut off.
