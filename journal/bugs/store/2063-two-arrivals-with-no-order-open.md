# Bug 2063: a new batch still pays for a retried one, if the clock cannot order them (open)

**How it shows.** As [1904](1904-a-new-batch-pays-for-a-retried-one.md), if by the branch's clock the new batch arrives no later than the lost retry did. That takes a clock that went back with the disk, or a restore within a second.

**Found by** a model that read the changed test of 1904, which no longer had this form.

**Cause.** Only their times tell the two arrivals from a batch and its true retry.

**What was tried.** The fix of 1904 covers a clock that goes forward. The opposite error is [2061](../store/2061-a-slow-clock-disowns-a-retry-open.md), where a true retry is doubted, so a stricter comparison would widen that.
Two stricter rules were then built, and both were undone:

- A retry of the same second counts as another batch. A replacement that takes a true retry within the second is then `behind` with `~reused` for good, and `TestNewBatchesThatWereReplayedFaithfullyAreNotDoubted` fails. Nor does it help once the clock has gone back.
- A disk that has the batch as new never pays for a retry, whatever the times. A disk that comes back after a stand-in took its true retry then needs `accept-loss`, and `TestANewBatchDoesNotPayForALostOneThatCameInARetry` fails.

To correct the times once a coordinator has set the clock was not built: the mark can be paid off before that.

**Test.** `store.TestANewBatchDoesNotPayForARetryOfTheSameSecond`, which is 1904's first test, and is expected to fail.
