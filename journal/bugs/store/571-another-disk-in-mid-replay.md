# Bug 571: a disk that came in mid-replay never saw the newest batch

**How it showed.** A branch started on an empty disk while its link was down, and the Go client began to replay. The operator then restored the backup. Exact answers had 10 to 59 of 60 acknowledged batches, and the replay counted as new traffic.

**Found by** the tester of the core, on real processes.

**Cause.** `Deliver` went on from where its replay was. The restored branch took the duplicate of its last batch for the producer's call. The gap had been shown only to the first disk.

**Fix.** A replay begins anew with the newest batch after a failed request, a duplicate, another gap, or a receipt of another epoch than the gap's. The guide asks the same of other producers.
A 409 now names the epoch, since a second tester replaced the disk just after it. A 429 or 503 does not count as a failure here, or a limit on the rate would stop a replay for good.

**Test.** `client.TestAnotherDiskSeesTheNewestBatchFirst`. The tester's story gives no wrong answer now. Two older tests list every request, and so gained the new ones: `TestProducerReplaysWhatItKept` and `TestALossIsConfessedBeforeItIsPaperedOver`.

**Cost.** The newest batch is sent once more for each failure in a replay. A disk that is replaced between two requests, with none failing but for 429 or 503, could still be counted for two requests. [Bug 20](020-an-old-disk-counted-too-soon.md) has the fix of that.
