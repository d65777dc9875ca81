# Bug 13: damage to the last acknowledged batch passed for a torn write

**How it showed.** After a power cut and one flipped bit, the branch started without a batch that it had acknowledged, and was not behind.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** The witness, which says how much of the log is synced, reached the disk only with the next group's sync.

**Fix.** The witness is synced before the group is acknowledged. If that fails, the group is refused.

**Test.** `store.TestDamageToTheLastAcknowledgedBatchIsNotATornWrite`.

**Cost.** Two syncs for each group, not one. With one sender of one-line batches on a very busy machine, the median wait rose from 1.4 ms to between 2.0 and 2.4 ms (three runs of 1,000 each). On a slow disk, expect it to double.
