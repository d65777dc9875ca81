# Bug 2263: an outbox with no name yet replays into another branch (open)

**How it shows.** As [2260](2260-a-renamed-machine-replayed-another-shop.md), if the outbox has only ever met a branch of an earlier release.

**Found by** the model that mended 2260.

**Cause.** No earlier release told a shipper its branch's name, so nothing in such an outbox tells another branch from a lost disk.

**What was tried.** The fix of 2260 covers every outbox that has met its upgraded branch once.
Then a nameless outbox with acknowledged batches was made to wait until the branch has one of them, or knows that it has lost one. That was undone.
An upgrade on a new disk then replays nothing if no note or mark remembers the producer, as in a new fleet, and no command could release the batches. `TestAnOutboxKeepsItsCountsForItsOwnBranch` failed on just that history, whose bytes differ from this bug's only in the name.

**Test.** `ship.TestAnOutboxWithNoNameKeepsItsCountsFromAnotherBranch`, which is expected to fail.
