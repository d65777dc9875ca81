# Bug 2902: a copy that starts among equal lines counted twice

**How it showed.** `ship.TestAPieceOfAnotherFileCountsOnceAtAFirstRun` failed in 5 runs of 20, with 8,388 requests of 4,194 and no gap. It depended on where in a second the test began.

**Found by** a model testing disks ([check 2904](../../checks/2904-disks-outboxes-and-imports.md)).

**Cause.** [Bug 2702](2702-a-copy-with-no-times.md) places a piece by its first 3 or 64 lines, if the other file has those once. `bytes.Count` counts no matches that overlap, so 64 of 100 equal lines seemed to be there once, at the wrong place.

**Fix.** The search looks for a second match from the byte after the first one's start.

**Test.** `ship.TestAPieceThatStartsAmongEqualLinesCountsOnce`, which does not depend on the clock.
