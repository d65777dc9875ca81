# Bug 161: a pin is lost once two million keys have changed (open)

**How it showed.** Once [bug 79](bug-79-a-busy-branch-dropped-a-pin.md) was mended, a long question could still lose its snapshot at a branch with more keys than that.

**Cause.** The undo log keeps one entry in memory for each row that has changed since the pin, and is bounded.

**Fix.** None yet. Holding every row twice would double the store's memory. Spilling the log to disk has not been tried.

**Test.** `store.TestAPinOutlivesAChangeToEveryRowOfALargeStore`, which is expected to fail.
