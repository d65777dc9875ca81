# Bug 2061: a slow clock makes a true retry pass for another batch (open)

**How it showed.** A producer's only batch was lost with the disk and the note. The replacement was 20 s slow, and took the retry before it met a coordinator. It had everything, but stayed `behind`.

**Found by** a model testing the fix of [bug 1904](1904-a-new-batch-pays-for-a-retried-one.md), which caused it.

**Cause.** A retry that is dated before the new batch is taken for another batch. Two machines' times are compared with no slack.

**Fix.** The ids of [2063](2063-two-arrivals-with-no-order.md) end it for the Go client, the shipper and any producer that sends one. For the others there is none. We tried to keep no time of arrival while the timeline is unconfirmed. That mended this case, but brought back bug 1904's unnoticed loss after a boot with a right clock, as `store.TestANewBatchDoesNotPayForARetryFromBeforeAnyContact` shows. Slack would hide such losses too.

**Test.** `store.TestATrueRetryPaysForALostBatch`, whose case with no id is expected to fail.
