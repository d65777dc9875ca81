# Bug 4276: a branch that was sending pages was called late

**Found by** a model testing the fix of bug 4101.

**How it showed.** Three paged questions were asked together of two branches with 800,000 paths. One answer listed both as `late`, after 11 to 19 s.

**Cause.** Paged calls now wait at a branch for each other's memory, which the coordinator sees as work. It excuses that while the branch ends other slow calls, but a page did not count as such progress.

**Fix.** Each page of a slow call counts.

**Test.** `TestABranchThatSendsPagesIsNotOverworked`.
