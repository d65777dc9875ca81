# Bug 1658: a reload inside a move doubled counts

**How it showed.** `reload-before-rename-doubles`: somebody reloaded the cache after the move had installed its settings. That was a gap, but the lower bound was 808 for 480 requests.

**Found by** a model testing the package's connectors.

**Cause.** The cache wrote to both the old log and the spool, and the shipper counted both.

**Fix.** Such a move has a cause of its own in the header. The shipper then skips the spool's lines up to the time of the old log's last, all of which are in the gap.

**Test.** `deploy.TestAMoveIsAGapIfAnotherReloadsAnIdleCache`, which now checks the counts too.

**Cost, and what is left.** Skipped lines that only the spool had are lost, inside that gap. At nginx they can span as long as an old worker's last download.
