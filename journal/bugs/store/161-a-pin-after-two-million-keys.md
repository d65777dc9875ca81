# Bug 161: a pin was lost once two million keys had changed

**How it showed.** Once [bug 79](079-a-busy-branch-dropped-a-pin.md) was mended, a long question could still lose its snapshot at a branch with more keys than that, and the branch was listed as `restarted`.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** The undo log kept one entry in memory for each row that had changed since the pin, and was bounded.

**Fix.** Beyond that bound its oldest pages go to nameless files, which are mapped, so the system can take them out of memory. Each entry there has a checksum, and a bad one stops the process instead of spoiling an answer.
A small store does the same when many open pins have each saved its rows. The pin is dropped only if the write fails, or would leave the disk too little room for updates.

**Test.** `store.TestAPinOutlivesAChangeToEveryRowOfALargeStore`, `TestOverlappingPinsCostASmallStoreNoSnapshot`, and the others in `store/snapshot_lifetime_test.go`.

**Cost.** Only under such a pin: 48 bytes of disk for each further row with four counters, and four bytes of memory for each slot. Updates wait while 19 MB are written and synced, and while a reader waits for a page to come back.
With 8 million keys, two pins and 16 million saved rows, on a busy machine, the slowest batch of 20,000 took 2.0 s (1.1 s with no long pin), and closing the older pin held the store for 0.4 s.
