# Bug 158: `kept_since` was too early during a pause

**How it showed.** After a pause that no coordinator had corrected, a branch with a retention claimed to have all batches since a time before one that it left out.

**Found by** the readers of `368bc46`, who [suspected it](../../checks/258-the-suspicions.md).

**Cause.** The claim came from that batch's provisional time, which the pause had made too early.

**Fix.** While the asker has not confirmed the timeline, such a time is moved on by as much as the wall clock is ahead.

**Test.** `store.TestKeptSinceIsNotTooEarlyAfterAnUncorrectedPause`.

**Cost.** None.
