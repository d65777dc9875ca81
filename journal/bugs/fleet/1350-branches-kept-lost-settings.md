# Bug 1350: branches kept settings that the store had lost

**How it showed.** After `accept-roster`, branches went on dropping a parameter or dialling a coordinator that `treetop settings` did not show. The next change of any setting silently ended that.

**Found by** a model testing sparse counters ([check 711](../../checks/711-breaking-sparse-counters.md)).

**Cause.** A branch keeps the highest version, and nothing carried it back.

**Fix.** The settings have a [receipt](../security/984-a-lost-revocation.md). `accept-roster` takes the newest and lists them. If a branch shows newer ones only later, the store's get a higher version, and that branch follows.
We did not just give the store's a new version at each recovery: secret parameters would then get into keys again. Nor are a branch's taken without a person, since a thief of `coordinator.pem` could then reach every branch.

**Test.** `TestAfterARecoveryBranchesHaveTheSettingsThatAreShown`.
