# Bug 1137: an old producer needed hours at a new disk

**How it showed.** A `Producer` at batch 2,592,000 met an empty disk. No `Flush` succeeded for hours, and each that timed out undid `accept-loss`.

**Found by** a model testing the clients.

**Cause.** `Deliver` sent one synced, empty batch for each number that was gone, and each call reported the loss under a new name.

**Fix.** With `Treetop-Gone-Through`, one request and one sync stand in for up to 16,384 numbers, for shippers too. A `Producer` keeps its report's name until the batch is delivered. The store still logs each empty batch, so no format changes, and a `seq` still counts every number. A branch of `4b159d91` ignores the header, and takes one at a time.

**Test.** `branch.TestAnOldProducerSoonCountsAgainAtANewDisk` and `TestStandInsCoverOnlyWhatIsGone`.
