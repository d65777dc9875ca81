# Bug 106: a batch that differs only in a later counter passes for a replay

**How it shows.** A branch loses a batch. Another comes under its number with the same keys, `requests` and `bytes_saved`, but other `misses`. The debt counts as paid.

**Cause.** [Histories](../docs/fleet-state.md#histories) are compared by the first two counters, unless a batch adds nothing to those.

**What was tried.** A digest of all counters. A shipper replays with the counters that the branch has by then, so a faithful replay after a counter was added needed `accept-loss`, and `TestAShipperFollowsItsBranchsCounters` failed.
A digest for each counter would also need to know, for each batch of the lost disk, which counters it had.

**Test.** `store.TestABatchThatDiffersOnlyInALaterCounterDoesNotPayForALostOne`, which is marked as expected to fail.
