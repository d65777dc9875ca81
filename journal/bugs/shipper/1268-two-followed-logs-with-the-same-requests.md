# Bug 1268: two followed logs with the same requests

**How it showed.** A log and its copy, or two logs of one cache, are shipped under two names. Each request counts twice, and the answer is exact.

**Found by** a model reproducing the known issues.

**Cause.** The branch takes two followed logs for two caches.

**Tried.** At first in part. If nginx's settings send just the same requests to two logs, a shipper of one does not start while another adds the other to the same counters. That misses a copy, a log with only some of the requests, and shippers that take turns.

A whole fix was built and undone: two followed logs were rivals unless one named the other in `--apart-from`, as a spool and a followed log are.
The test passed. But of two honest logs with other requests, the second's shipper stopped, and the answer had 9 requests of 18. Each such shop would meet that at its upgrade.

A second try refused only a shipper's first lines, so that no upgrade would meet it. The test passed, but `neighbour-log-counted-twice` failed: an honest second log, set up as the released manual says, was left out of an exact answer. It was undone too.

A model testing access logs showed that turns need no person. Two such shippers were started together 25 times: one ran 14 times, the other 10, and once neither. 20 requests were an exact 40. A fixed winner was considered, and not built: the loser cannot see one that has yet to start. Nor can an outbox keep its refusal, since both may be refused.

To refuse only equal lines was not built. It misses two formats of one cache's log, and two caches in a row can leave the same lines.

**Fix.** The first rule again, with what both tries lacked: see [decision 2700](../../decisions/shipper/2700-a-shipper-that-waits-for-a-flag.md). The second shipper waits, and answers are incomplete meanwhile. Pairs from before the rule are apart. The guess from nginx's settings is deleted.

**Test.** `e2e.TestTwoFollowedLogsWithTheSameRequestsCountThemOnce`, `e2e.TestASecondLogWaitsUntilEitherShipperCallsItApart`, `store.TestWhichFollowedLogsAreRivals` and `ship.TestOnlyANewOutboxNeedsApartFrom`.

**Cost.** A new second log needs `--apart-from`. A pair that counted twice before the upgrade goes on doing so.
