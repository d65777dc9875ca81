# Bug 1207: a replay forgot which batches were new

**How it showed.** New batches with the contents of lost ones passed for their replay, if the disk that a coordinator saw last had itself had them from a replay.

**Found by** the model that fixed bug 1135, as one of its limits. It was shown by a test, and not on real processes.

**Cause.** Only the run that took a batch as new had its origin.

**Fix.** A producer takes over the origin of each claim that its replay bears out.

**Test.** `store.TestAReplayPassesOnWhichBatchesWereNew`.

**Cost.** One look-up in an empty map for each batch.
