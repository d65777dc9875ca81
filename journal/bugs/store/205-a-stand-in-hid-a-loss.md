# Bug 205: an empty stand-in hid a loss

**How it showed.** A branch lost batches that their producer could not make again. The producer reported that, the disk went back once more, and the producer then sent empty batches under the lost numbers. `Flush` succeeded, and the branch did not know that it was behind. Random schedules of faults found it in 7 of 1,500 runs.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** The report and the stand-in were two requests, and only a failure between them made the producer report again.

**Fix.** The stand-in has the header `Treetop-Reported-Loss`, and the branch records the loss itself before it applies the batch. A replayed batch whose number turns out to hold other contents is now reported as lost too; before, only the newest was.

**Tests.** `branch.TestAnEmptyStandInHidesNoLoss`, `client.TestAReplayedBatchWhoseNumberIsTakenIsReportedAsLost`, and `branch.TestFlushConfirmsOnlyWhatCounts`, which plays the schedules against a real branch. It passed with `-producer-seeds 5000`.

**Cost.** One header, which an earlier branch ignores. The schedules leave out a request that a proxy holds until after the disk has gone back. It can take a lost number, and only a coordinator that saw the lost batch can tell.
