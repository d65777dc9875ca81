# Bug 106: a batch that differed only in a later counter passed for a replay

**How it showed.** A branch loses a batch. Another comes under its number with the same keys, `requests` and `bytes_saved`, but other `misses`. The debt counted as paid.

**Cause.** [Histories](../docs/fleet-state.md#histories) were compared by the first two counters. One digest of all would not do, since a shipper replays with the counters that the branch has by then.

**Fix.** Each later counter has a digest of its own for each producer, from the first batch in which that producer named it. A claim carries those, and a replay must bear out each that its disk has.
An older duplicate that differs in such a counter is reported too.

**Still open.** A counter is not compared over batches from before these digests, if the new disk gained it later than the lost one, or if the new disk began it earlier and the lost one's first batch with it is over 16,384 back.
A claim has one sum for a counter, and such a disk has no sum of the same batches. A faithful replay looks the same to it, so refusing would make a counter that was added need `accept-loss`.

**Tried for the open part.** Neither was kept.

- Refusing what cannot be compared closes the hole. But two faithful replays then needed `accept-loss`: one during which the counter was added, and one of 16,390 batches after the lost disk had gained the counter, which is what any long replay across an upgrade looks like.
- Beginning a claim's sum at the first batch with a value passed the marked test as it then was, but not `1111 1111 1111` replayed as `11 1112 1111`, which that test now has too. It also let a value pass for a lost zero.

No claim of bounded size mends the case of a later start. A claim is made before anyone knows where the next disk will begin. If it could be checked from every batch on, one could work out the last batch's digest from it,
then the one before, and so on, so it would have to grow with each batch. Sums of a few suffixes would narrow the hole, and so would keeping the sum at a due claim's first batch. Each changes a format, and neither was built.

**Test.** `store.TestABatchThatDiffersOnlyInALaterCounterDoesNotPayForALostOne`, and `later_test.go`, in which `TestALaterCounterIsComparedWhereTheDisksBeganItApart` is the open part.

**Cost.** A poll that reports a batch with four counters takes 79 bytes, and took 67. Each such counter adds up to 87 KB to `state` for a busy producer, and up to 10 bytes to a batch in the log, under a new kind of entry.
A replay that leaves out a counter which the lost batches had, and the disk has, needs `accept-loss`.
