# Bug 1550: three tests raced with their own steps

**How it showed.** They failed in one of three full runs: `TestOnlyLikeWindowsGiveARiseOrAChange`, `TestWorkingAnIncident` and `TestLateLinesAreInNoBoundOfABranchThatIsAway`.

**Found by** a model running the tests.

**Cause.** The answers were right. The first two compared a window that had no end with the one 5 s before, so after 5 s the earlier one held the same requests. A pause of 7 s made both fail.
The guess in check 1070, that a batch had missed its step, was wrong. In the third, the coordinator now and then met the branch between its two batches, and rightly bounded that snapshot.

**Fix.** The windows have ends, and both tests pass with the pause. The third starts its coordinator after both batches. No demand has changed.

**Test.** The same. `TestASnapshotFromBeforeLateLinesKeepsItsBounds` has the third's other order.
