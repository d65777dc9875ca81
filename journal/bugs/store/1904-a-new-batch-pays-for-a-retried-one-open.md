# Bug 1904: a new batch pays for a lost one that came in a retry (open)

**How it showed.** A producer goes back with its branch's disk. Its only lost batch had arrived in a retry. Its next batch is called new, and has the same number and increments. The branch is not behind, though it has one batch of two.

**Found by** a model that ran the tests of `bae4d86b` on today's store. It is left of [bug 494](494-new-batches-passed-for-a-replay.md).

**Cause.** A retry is not called new, so it may be the retry of the batch that the other disk took as new.

**Fix.** None was tried. That harmless history has the two arrivals in the other order, so their times could tell them apart. It is therefore listed as open, and not as a twin.

**Test.** `store.TestANewBatchDoesNotPayForALostOneThatCameInARetry`, which is expected to fail.
