# Bug 674: a backup's log was misread if a shipper had written to it

**How it shows.** `treetop backup` judges by the wrong batches whether a backup may replace an older one. The backups themselves, and restores, were right.

**Found by** reading the code, while the log's format changed.

**Cause.** `ReadArchive` had its own copy of the start of a batch's entry, which knew nothing of the placement before a log's batch.

**Fix.** One function reads that start, for recovery too, and refuses a kind that it does not know.

**Test.** `store.TestAnArchiveCountsTheBatchesOfALogThatNoCheckpointHas`.
