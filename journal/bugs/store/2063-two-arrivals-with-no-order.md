# Bug 2063: a new batch still pays for a retried one, if the clock cannot order them

**How it shows.** As [1904](1904-a-new-batch-pays-for-a-retried-one.md), if by the branch's clock the new batch arrives no later than the lost retry did. That takes a clock that went back with the disk, or a restore within a second.

**Found by** a model that read the changed test of 1904, which no longer had this form.

**Cause.** Only their times tell the two arrivals from a batch and its true retry.

**What was tried.** The fix of 1904 covers a clock that goes forward. The opposite error is [2061](../store/2061-a-slow-clock-disowns-a-retry-open.md), where a true retry is doubted, so a stricter comparison would widen that.
Two stricter rules were then built, and both were undone:

- A retry of the same second counts as another batch. A replacement that takes a true retry within the second is then `behind` with `~reused` for good, and `TestNewBatchesThatWereReplayedFaithfullyAreNotDoubted` fails. Nor does it help once the clock has gone back.
- A disk that has the batch as new never pays for a retry, whatever the times. A disk that comes back after a stand-in took its true retry then needs `accept-loss`, and `TestANewBatchDoesNotPayForALostOneThatCameInARetry` fails.

To correct the times once a coordinator has set the clock was not built: the mark can be paid off before that.

**Fix.** A producer gives each batch a random id in `Treetop-Batch-Id`, the same in its retries and replays. The store keeps 32 bits of it, and a claim has the last one. Where both disks have an id, that alone decides.
The Go client's `Producer` draws one with each number, `Deliver` draws one for a new batch, and the shipper sends the tag that its outbox already had.

| Option | Why not |
| --- | --- |
| The id replaces the origin | Marks from before the upgrade have random origins. No id equals those, so the first replay after an upgrade would need `accept-loss`. |
| The id replaces the time in a claim, at no cost in bytes | A machine that goes back to a release without ids would bring back 1904. |
| A claim has the last four ids | A producer that has gone back draws all later ids anew, so the last one shows it. |
| A duplicate with another id gets 412 | A program that dies before it saves its number sends the same batch as new again. It would then take another number, and count twice. |

**Cost.** A claim with an id has 7 more bytes, and each kept id takes 4.

**What is left.** A producer that sends no id. `store.TestANewBatchInTheSecondOfALostRetryIsTheTwinOfItsFirstAttempt` shows the same bytes after a first attempt and its true retry. The two requests differ only in when they came, and the only clock that saw both went back with the disk.

**Tests.** `store.TestOnlyABatchWithItsIDPaysForALostOne`, `e2e.TestAnEqualBatchOfTheGoClientDoesNotPassForALostRetry` and `ship.TestEachBatchIsReplayedWithItsOwnID`. `store.TestABackupOfFormat9IsMendedByAReplayWithIDs` covers the upgrade.
