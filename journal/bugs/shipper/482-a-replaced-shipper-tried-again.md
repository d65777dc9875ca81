# Bug 482: A shipper that has been replaced can still add one batch

**How it showed.** A shipper was cut off with a batch under way. Its branch lost its disk, a second shipper counted the same log through another folder, and the backup was restored. The second went on from the bookmark. Then the first came back, and the exact answer had 60 requests for 30.

**Found by** the tester of a fix of [bug 111](111-restore-under-a-new-outbox.md), with real processes. Earlier builds have it too.

**Cause.** A shipper checked for other outboxes with its heartbeat and before a replay, but not while it tried a batch again.

**Fix.** It now checks before any attempt at its newest batch that follows a failure, or comes 5 s after the last check (`Before` in `client.Delivery`). A check that fails is tried again like the batch, which stays in memory, so a log that goes during a cut loses nothing.

**Second fix.** The check and the batch are two requests, so a batch still counted twice if the second shipper took its lines between them. Each batch, new or replayed, now carries a digest of the namesakes' last batches as the check saw them (`Treetop-Seen-Namesakes`).
The store compares that as it commits, and the branch refuses with 412 if they have changed. The shipper then checks again, and goes on, resumes or stops as that check says. The branch judges nothing else and keeps nothing new.
Duplicates and gaps are answered as before, so a restored branch still learns what it has lost. An outbox that has sent only its first, empty batch is no namesake, so one start on an empty folder does not shut the real outbox out.

**Third fix.** An outbox that began with `--from-end` allowed for every batch of the one that it replaced, also for later ones. If that one still ran, and sent new lines first, both counted them.
The new outbox now records the other's last batch when it skips (`SkippedAt`), and takes a later one for a stranger's. Whichever of the two sends lines first goes on.

A shipper or a branch of an earlier build lacks these fixes, and an outbox that skipped under an earlier build has no such record.

**Tests.** `ship.TestAShipperThatWasCutOffChecksThatItIsAloneBeforeItTriesAgain`, `TestABatchOutlastsACutThoughItsLogIsGone`, `TestABatchThatIsOvertakenByANewOutboxIsNotApplied`, `TestAReplayThatIsOvertakenByANewOutboxIsNotApplied` and `TestABatchIsStillNewAfterItWasOvertaken`.
`branch.TestABatchIsRefusedIfItsSenderHasNotSeenItsNamesakes` and `TestOnlyOneOfSeveralNewOutboxesGetsItsLinesIn` have a real branch. `ship.TestAShipperThatWasReplacedFromTheEndAddsNoLinesTwice` and `TestANewerBackupIsRestoredAfterASkipToTheEnd` are of the third fix.

**Cost.** One more request to the branch before each repeated attempt, and every 5 s while the shipper reads a backlog. Each of a shipper's batches has one more header, and the committer goes through the producers' names for it.
If a shipper skips to the end on one backup and a newer one is then restored, it goes on from the bookmark and admits a gap, where it used to replay. It stops if there is no bookmark, or if it still has `--from-end`. Its next start with that flag skips again, and admits the lines as missed. A tester confirmed both stops, and the three fixes, with real processes.

**Tests that are gone.** Commit `540b1430` took out `TestABatchIsStillNewAfterItWasOvertaken`, `TestABatchOutlastsACutThoughItsLogIsGone`, `TestABatchThatIsOvertakenByANewOutboxIsNotApplied`, `TestANewerBackupIsRestoredAfterASkipToTheEnd`, `TestAReplayThatIsOvertakenByANewOutboxIsNotApplied`, `TestAShipperThatWasCutOffChecksThatItIsAloneBeforeItTriesAgain` and `TestAShipperThatWasReplacedFromTheEndAddsNoLinesTwice`.
