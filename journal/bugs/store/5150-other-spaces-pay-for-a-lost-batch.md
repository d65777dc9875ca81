# Bug 5150: a log's batch with other counts by status paid for a lost one

**Found by** the model that fixed [4108](4108-other-spaces-pass-for-a-duplicate.md), from reading.

**How it showed.** A producer sent `Treetop-Lines` and no `Treetop-Batch-Id`. After a loss it sent a batch with the same objects and times, but other counts in a key space. The branch took it for the replay, and was exact.

**Cause.** The digest of those spaces was in no claim.

**Fix.** A producer's progress has a running sum of those digests, and its claim has that sum unless its last batch had an id. A replay that differs is `~reused`. Shippers send ids, so their claims and replays are as before.

**Test.** `TestABatchOfALogWithOtherSpacesPaysForNoLostOne`.

**Cost.** About 7 bytes in such a claim, and one more mix for each batch of a log.

**What is left.** Batches from before and after a counter was added are not compared in their spaces. Nor is a claim that comes after over 1,024 further batches, if their digests have gone.
