# Bug 1261: a lost import was run again after one of a copy

**How it showed.** A branch was restored from before an import. A masked copy of the log was imported, and then the first import was run again. The answer was exact, with 120 requests for 60.

**Found by** a model extending the random histories.

**Cause.** Only the branch's newest count kept a second import out, and that does not hold for batches that it has lost and awaits.

**Fix.** An import stops at a new line from the time of any other.

**Test.** `e2e.TestRandomImportsRestoresAndShippersCountNoLineTwice`, whose seed 23 found it. It plays imports, copies, restores and lost outboxes on a real branch, and 149 other seeds passed.

**Cost, and what is left.** The branch then lacks the lost batches, and needs `accept-loss`.
