# Bug 1904: a new batch paid for a lost one that came in a retry

**How it showed.** A producer went back with its branch's disk. Its only lost batch had arrived in a retry. Its next batch was called new, and had the same number and increments. The branch was not behind, though it had one batch of two.

**Found by** a model that ran the tests of `bae4d86b` on today's store. It was left of [bug 494](494-new-batches-passed-for-a-replay.md).

**Cause.** A retry is not called new, so it may be the retry of the batch that the other disk took as new. That harmless history has the two arrivals in the other order, but nothing kept their times.

**Fix.** Each origin is kept with the second of its arrival, which the log had already. A claim gives that of its last batch with any origin, and a replay passes it on. A retry from before the new batch is another batch, whichever disk has which.

**Test.** `store.TestANewBatchDoesNotPayForALostOneThatCameInARetry`. It had both arrivals at one instant, where they have no order. They are now a second apart, in both orders.

**Cost.** A claim with origins has 7 more bytes, so a mark has room for those of about an eighth fewer producers. Each kept origin takes 4 more bytes. `BenchmarkNewBatches` took 39, 42 and 42 µs before, and 43, 42 and 44 after, in turns on a busy machine.
The order rests on the branch's clock. One that went back with the disk, and has met no coordinator, can still hide the loss. One that is slow on a replacement can make a true retry need `accept-loss`.
