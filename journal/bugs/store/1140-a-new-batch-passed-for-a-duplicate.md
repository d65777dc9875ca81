# Bug 1140: a batch that was called new passed for a duplicate

**How it showed.** A producer lost its state, and began again with a batch 1 that it called new. That equalled its old batch 1, got 200, and was not counted.

**Found by** a model checking a record of requests.

**Cause.** The header was heeded only for a number that was owed.

**Fix.** Such a batch gets 422, unless it is empty. The branch cannot tell it from one request that a proxy has repeated, so the reply says what to do in each case. With 412, a Go `Producer` would send it under another number, and a repeated request would count twice. `Deliver` repeats it without the header, and reports a duplicate as before.

**Test.** `branch.TestABatchThatIsCalledNewIsNoDuplicate`.
