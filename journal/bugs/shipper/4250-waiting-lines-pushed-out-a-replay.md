# Bug 4250: lines that could wait pushed out the batches that a restore needed

**Found by** a model testing large sizes.

**How it showed.** A busy shop's disk died late in its day. While the branch was away, or slowly taking its replay, the shipper read on, and deleted 8 to 20 acknowledged batches that were in no backup.

**Cause.** `makeRoom` dropped any batch before `Offered` once the outbox was full, whatever had filled it.

**Fix.** Acknowledged batches have seven eighths of the outbox and 30 days, and only further acknowledgements use those up. `Offered` stands still in an outage and in a replay, so nothing is dropped then. Once waiting batches have filled the rest, lines wait in the log. Acknowledged batches still give way if the outbox's disk or the log's is nearly full.

**Not chosen.** A flag for "the branch is in step" leaves a race of one request's time-out, and no room at all for a short outage. Having the branch name its last backup misses backups that were made by command.

**Test.** `TestLinesThatCanWaitPushOutNoBatchThatARestoreNeeds` and `TestAcknowledgedBatchesGiveWayToLinesOnAFillingDisk`. `TestOldBatchesAreDropped` now reads once more before it counts, since the age goes by the newest acknowledgement.

**Cost.** An outbox reaches back an eighth less. At 3,000 requests a second, a default one takes four hours of an outage in place of 32, and the spool or log holds the rest.
