# Bug 1136: the Go client compared only one batch

**How it showed.** A `Producer` flushed three batches to a spare machine. The real disk returned with two of an earlier run, of which the second equalled the producer's. Every `Flush` succeeded, and an exact answer lacked the first batch.

**Found by** a model testing the known issues.

**Cause.** The fix of [bug 570](570-batches-of-an-interim-disk.md) repeated only the newest batch that had increments.

**Fix.** It repeats all that it keeps, newest first. That alone would resend up to 32 MiB, in up to 16,384 requests, after every restart of a branch. So a receipt now has `history`, a digest of the producer's batches so far, and the comparison ends at a batch whose history is unchanged. A history counts only if no comparison was due when it was given.

**Test.** `client.TestBatchesAreComparedUntilAHistoryVouchesForTheRest` and `TestTheHistoryOfADiskInDoubtVouchesForNothing`. Three older scripts gained one request each.

**Cost.** 29 bytes in a receipt. A plain restart still takes one more request, except at a branch of `4b159d91`, which gives no history.
