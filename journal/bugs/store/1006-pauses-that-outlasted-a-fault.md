# Bug 1006: a branch refused updates for minutes after its disk was mended

**How it showed.** In the cases `move-backs-off` and `no-inodes-backs-off`, updates got 503 for up to 512 s after room or inodes had been freed.

**Found by** a model testing a branch's store.

**Cause.** Moves and checkpoints each had their own back-off. Nothing ended a move's, and only free bytes ended a checkpoint's.

**Fix.** They share one. A pause is long only after damage, or after a write has run out of bytes, and then more room ends it. Any other is at most 8 s.

**Test.** `store.TestNoPauseLongOutlastsADisksFault` and `store.TestACheckpointIsWrittenOnceThereAreInodes`.

**Cost.** A move on a failing disk is tried every 8 s.
