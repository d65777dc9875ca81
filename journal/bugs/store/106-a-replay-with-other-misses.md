# Bug 106: a batch that differed only in a later counter passed for a replay

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** A branch loses a batch. Another comes under its number with the same keys, `requests` and `bytes_saved`, but other `misses`. The debt counted as paid.

**Cause.** [Histories](../../../docs/internals/disks.md#lineages) were compared by the first two counters. One digest of all would not do, since a shipper replays with the counters that the branch has by then.

**Fix.** Each later counter has a digest of its own for each producer, from the first batch in which that producer named it. A claim carries those, and a replay must bear out each that its disk has.
An older duplicate that differs in such a counter is reported too.

**Disks that began a counter at different batches** were not compared in it. **Found by** the marked test of the first fix.

- If the new disk began earlier, it needs its own sum at the claim's first batch, which a long replay had pushed out of its trail. It now keeps that sum when it passes it.
- If the new disk gained the counter later, its batches before that count as zeros. That is what it has of them, so a claim with other values there fails.
- A claim that cannot be compared fails too. Only a disk that has the counter for none of the claim's batches passes, since it has no other values.

No claim of bounded size does better for a later start. A claim is made before anyone knows where the next disk will begin. If it could be checked from every batch on, one could work out the last batch's digest from it,
then the one before, and so on, so it would have to grow with each batch.

**A mark drops these digests beyond 128 KiB,** which takes over a thousand producers and more than the four stock counters. Any replay then passed. The claim now says that they were dropped, and fails
(`TestAClaimWhoseLaterDigestsWereDroppedIsNotBorneOut`). Such a branch needs `accept-loss` after any loss, even with a faithful replay.

With real processes, 2,300 producers each sent 128 batches, of which the last named eight counters. It takes that many batches, since a branch has room for only about 2,400 producers. The folder was then emptied, and all was sent again with one other value of `misses`.
On `036f43a` the answer was exact, with 2,301 for 2,300. On `0e3b8df` the branch was `behind` until `accept-loss`, as it was after a faithful replay.

**Still open.** A counter is not compared if one side has no digest of it. `789d2df` made none, neither of the batches that it lost nor of those that were replayed to it.
Nothing that is left says what those batches held, so a faithful replay and another have the same bytes. Failing such claims would make every loss across that upgrade need `accept-loss`.

**Test.** `store.TestABatchThatDiffersOnlyInALaterCounterDoesNotPayForALostOne`, and `later_test.go`, in which `TestALaterCounterIsComparedThoughTheClaimHasNoDigestOfIt` is the open part.
The case of `1111 1111` replayed as `11 1111` used to demand that the debt is paid. It now demands the opposite, since no claim tells it from `11 1112`.

**Cost.** A poll that reports a batch with four counters takes 79 bytes, and took 67. Each such counter adds up to 87 KB to `state` for a busy producer, and up to 10 bytes to a batch in the log, under a new kind of entry.
A replay that leaves out a counter which the lost batches had, and the disk has, needs `accept-loss`.
So does one in the middle of which the new disk gains a counter that the lost batches had. So does one that, before it meets a coordinator, gets over 16,384 batches past the point at which the lost disk gained a counter.

**Tests that are gone.** Commit `d4c93f35` took out `TestALaterCounterIsComparedThoughTheClaimHasNoDigestOfIt`.
