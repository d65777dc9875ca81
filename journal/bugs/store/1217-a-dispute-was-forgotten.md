# Bug 1217: a retention outlived the last coordinator that had it

**How it showed.** One coordinator was restarted with no retention, and the other ran on with the old one and then stopped. The branch went on forgetting (`retention-dispute-forgotten`).

**Found by** a model testing the fix of [bug 1211](1211-a-retention-that-the-fleet-had-dropped.md).

**Cause.** Only a hello disputed the retention, and the other's next poll cleared that for good.

**Fix.** When a session ends, those that are left dispute it again.

**Test.** `branch.TestARetentionIsDisputedOnceTheLastCoordinatorThatHasItLeaves`.
