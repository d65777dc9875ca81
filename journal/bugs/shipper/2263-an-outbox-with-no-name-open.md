# Bug 2263: an outbox with no name yet replays into another branch (open)

**How it shows.** As [2260](2260-a-renamed-machine-replayed-another-shop.md), if the outbox has only ever met a branch of an earlier release.

**Found by** the model that mended 2260.

**Cause.** No earlier release told a shipper its branch's name, so nothing in such an outbox tells another branch from a lost disk.

**What was tried.** The fix of 2260 covers every outbox that has met its upgraded branch once. To refuse the rest would stop the replay after an upgrade that loses its disk, so that was not built.

**Test.** `ship.TestAnOutboxWithNoNameKeepsItsCountsFromAnotherBranch`, which is expected to fail.
