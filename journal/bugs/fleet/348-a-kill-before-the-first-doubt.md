# Bug 348: a kill just after `fleet.db` was made ended the wait for witnesses

**How it showed.** The only coordinator started on an empty disk, and was killed between its first two writes. The next process did not wait for witnesses, and gave an exact answer without a confirmed branch.

**Found by** the tester of the fixes to the fleet's state, by reading.

**Cause.** The first write made a file that was recent and named itself. Only the second stored the doubt. So it was when a file in bbolt's format was converted, or the write of the doubt failed and another succeeded.

**Fix.** The store adds the doubt in memory as it opens a file that is new, converted, a copy or stale. Every write then has it.

**Test.** `e2e.TestAKillJustAfterTheStoreIsMadeDoesNotEndTheWaitForWitnesses`.

**Cost.** None.
