# Bug 106: a batch that differed only in a later counter passed for a replay

**How it showed.** A branch loses a batch. Another comes under its number with the same keys, `requests` and `bytes_saved`, but other `misses`. The debt counted as paid.

**Cause.** [Histories](../docs/fleet-state.md#histories) were compared by the first two counters. One digest of all would not do, since a shipper replays with the counters that the branch has by then.

**Fix.** Each later counter has a digest of its own for each producer, from the first batch in which that producer named it. A claim carries those, and a replay must bear out each that its disk has.
An older duplicate that differs in such a counter is reported too.

**Still open.** A counter is not compared over batches from before these digests, if the new disk gained it later than the lost one, or if the new disk began it earlier and the lost one's first batch with it is over 16,384 back.
A claim has one sum for a counter, and such a disk has no sum of the same batches. A faithful replay looks the same to it, so refusing would make a counter that was added need `accept-loss`.

**Test.** `store.TestABatchThatDiffersOnlyInALaterCounterDoesNotPayForALostOne`, and `later_test.go`, in which `TestALaterCounterIsComparedWhereTheDisksBeganItApart` is the open part.

**Cost.** A poll that reports a batch with four counters takes 79 bytes, and took 67. Each such counter adds up to 87 KB to `state` for a busy producer, and up to 10 bytes to a batch in the log, under a new kind of entry.
A replay that leaves out a counter which the lost batches had, and the disk has, needs `accept-loss`.
