# Bug 4201: a test's clock outran the store's upkeep

**Found by** a model that ran the quick tests on a busy machine. `TestRetentionKeepsTheSize` failed once, and passed 30 of 30 alone.

**How it showed.** At the lowest priority, one of about 300 runs was refused a batch: "the branch is full: its limit is 800 keys".

**Cause.** The test, not the store. Upkeep pins a snapshot for a moment, and a pinned snapshot delays forgetting. A print of the pins showed one of upkeep's in all six hours that had too many keys. Its goroutine had been starved while the test's clock ran on for three hours.

**Fix.** `settle`, which the store's tests call to wait for its background work, now waits for upkeep's snapshots too. The test's limits are as they were.
