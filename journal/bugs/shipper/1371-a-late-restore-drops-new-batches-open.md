# Bug 1371: a late restore can drop a new machine's batches (open)

**How it showed.** A new machine counted 20 requests, and then got the dead one's backup. If that was made by `bae4d86b`, or had a line dated 30 days ahead, the shipper did not send them again. The branch was `behind` until they were written off. With an ordinary backup they were replayed. Each ran once, on real processes.

**Found by** a model testing the operator's tools, by reading.

**Cause.** A takeover keeps only the batches whose lines are all later than the backup's newest. The first backup does not say when that was, and in the second it is yet to come.

**Why it is open.** To go by the backup's own time would count a line from the future twice, if the new outbox has read it too. The bookmark would have to say more. No fix was tried.

**Test.** `ship.TestANewMachineReplaysThoughTheBackupHasALineFromTheFuture`, marked as expected to fail.
