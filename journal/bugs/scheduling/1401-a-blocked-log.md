# Bug 1401: a blocked log could freeze a node

**How it showed.** By reading, and in a unit test: a line waited for good while nobody read the standard error. A rejected reply is logged under the engine's lock, and other lines under a branch's.

**Found by** a model reviewing the design.

**Cause.** Each line was written by the goroutine that logged it.

**Fix.** Every daemon logs through `logqueue`. A line is still written before the call returns, unless the log has been behind for 250 ms. Up to 1 MB then waits in memory, and further lines are counted.

**Test.** `TestADaemonGoesOnWhileNobodyReadsItsLog` in `cmd/treetop`, and those of `logqueue`.

**Cost.** A process that ends while its log is blocked loses the lines that wait. The audit log is apart, and unchanged.
