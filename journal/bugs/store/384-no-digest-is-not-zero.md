# Bug 384: a faithful replay needed `accept-loss` if `789d2df` had taken some batches

**How it showed.** A disk had taken its first batches under `789d2df`, and the rest after an upgrade. A claim that covered both kinds always failed.

**Found by** replaying across builds on real nodes, to test the second fix of [bug 106](106-a-replay-with-other-misses.md).

**Cause.** Batches with no digest of a later counter were taken for batches from before the folder had it, and so for zeros.

**Fix.** If the folder has had the counter from its first batch, such a claim is not compared in it, as bug 106 says of that build.

**Test.** `store.TestBatchesWithNoLaterDigestAreNotTakenForZeros`.

**Cost.** A folder that gained the counter, or whose first batch left it out, cannot tell the two kinds apart. It still needs `accept-loss` in this case.
