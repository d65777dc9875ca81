# Bug 1138: a `Flush` returned nil for increments that were left out

**How it showed.** Two goroutines flushed one `Producer`, and a key's counter was full. Only the one that had cut the batch got the error, though the other may have added the key.

**Found by** a model testing the clients, by reading. The test below reproduced it.

**Cause.** The first `Flush` to return took the error for itself.

**Fix.** Every `Flush` that is under way gets it, and likewise the error for a new batch that the branch had already. One that starts later does not: an `Add` belongs to no caller, and a lasting error would hide later successes.

**Test.** `client.TestEachFlushThatWaitedForABatchHearsWhatWasLeftOut`.
