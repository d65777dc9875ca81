# Bug 1203: blank batches hid a late start

**How it showed.** From a new shipper's start to its first line, windows from before that start had no `late_start` for the shop (`blank-batches-hide-late-start`).

**Found by** a model testing the core.

**Cause.** Blank batches are not placed, so a store with no others took them all to be from before any edge.

**Fix.** An edge up to the first batch's arrival has none before it. The first baseline has that time.

**Test.** `TestBlankBatchesAreNotFromBeforeTheFirstOfThem`.
