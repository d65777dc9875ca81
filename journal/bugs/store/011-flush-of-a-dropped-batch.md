# Bug 11: `Flush` succeeded for a batch that was dropped

**How it showed.** A program gave up on a `Flush` while its branch's disk was stalled, and was started again. The first run's batch was still in the branch's queue, and took the number that the second run used.
The second run's attempt timed out too, its retry got "duplicate", and `Flush` succeeded for increments that were never applied.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** "Duplicate" said only that the number was taken. A producer that had retried took that for its own earlier attempt.

**Fix.** The branch keeps a digest of what each recent batch added ([bug 19](019-lost-numbers-used-again.md)). A duplicate with other contents gets `"differs": true`, or 412 if it was sent as new.
`Flush` then returns an error, keeps the increments, and sends them under a free number the next time.

**Test.** `client.TestAProducerRestartedDuringAStallLosesNothingThatItConfirms`, `store.TestANewBatchIsNeverCalledADuplicateOfAnother`.

**Cost.** One more field in a receipt. A producer that does not use the Go client must read it, or send `Treetop-New-Batch`, since an old number must still get 200.

**Two more cases.** A batch that is too old to have a digest never `differs`. So after a branch had run on an empty folder for a moment, a retry could still take an ancient batch for its own.
A duplicate's receipt now gives `last_batch` if the branch has later ones, and the producer then moves to a free number.
And a new batch that a proxy had repeated was sent again under another number, and counted twice. A duplicate with the same contents is now counted once, and `Flush` warns of a namesake. Tests: `branch/duplicates_test.go`.
