# Bug 3344: a link with a long queue was rated 6% too low

**How it showed.** `link.TestAStreamMakesNoLongTest` found 1,830 Kb/s on a link of 2,000.

**Found by** that test.

**Cause.** A link that drops nothing is rated by how long its queue takes to drain. The 26 KB before its second strike were left out, though nearly all of their time was counted.

**Fix.** The queue is timed from the first strike, by which any bucket is empty.

**Tests.** That one, and `protocol.TestALongQueueIsNotOverratedByBusyHosts`: of 400 such links the highest has 0.97 of its rate, where it had 0.96.
