# Bug 1371: a late restore dropped a new machine's batches

**How it showed.** A new machine counted 20 requests, and then got the dead one's backup. If that was made by `bae4d86b`, or had a line dated 30 days ahead, the shipper did not send them again. The branch was `behind` until they were written off.

**Found by** a model testing the operator's tools, by reading.

**Cause.** A takeover kept only the batches whose lines were all later than the backup's newest. It did not read that time from the first backup's bookmark, and in the second it was yet to come.

**Fix.** A takeover keeps the batches after the last that may share a line's time with the branch. The outbox and its bookmark keep the three longest stretches that lines from the future have skipped (`ship/dates.go`). The bookmarks of `bae4d86b` are read.
To go by the backup's own time would count a line from the future twice, if the new outbox has read it too.

**Test.** `ship.TestANewMachineReplaysThoughTheBackupHasALineFromTheFuture`, `TestALineFromTheFutureThatBothOutboxesHaveReadCountsOnce` and `TestABookmarkAllowsForEveryLineOfEachOutbox`.

**Cost, and what is left.** A few comparisons for each line. Batches are still given up, with a gap, where the backup may have their lines: it has lines of the same time, or an earlier build did not say which times it had.
`TestAnOldBookmarkFromTheFutureIsTheTwinOfOneThatHasTheNewLine` has the twin for `4b159d91`, whose record cannot be added to now.
