# Bug 1044: a batch could skip its wait in a flood

**How it showed.** `TestAFloodIsSlowedByDegreesAndOrdinaryTrafficIsNot` failed about once in a hundred runs.

**Found by** a model running the tests.

**Cause.** A batch that came between the committer's look at an empty queue and its taking from that queue was not held.

**Fix.** The committer takes batches only once it has worked out their delay. Two guesses changed nothing: that a checkpoint's rest paid the debt, and that a request at the head of the queue hid the batch.

**Test.** That test, unchanged.
