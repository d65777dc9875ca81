# Bug 1350: branches kept settings that the store had lost

**How it showed.** After `accept-roster`, branches went on dropping a parameter or dialling a coordinator that `treetop settings` did not show. The next change of any setting silently ended that.

**Found by** a model testing sparse counters ([check 711](../../checks/711-breaking-sparse-counters.md)).

**Cause.** A branch keeps the highest version, and nothing carried it back.

**Fix.** The settings have a [receipt](../security/984-a-lost-revocation.md). `accept-roster` takes the newest and lists them. A store that has written anything off also takes newer ones that a branch shows later.

**What failed.** We first had a late branch give its settings up, so that a thief of `coordinator.pem` could not spread any. A model testing headquarters showed that with an empty roster every branch is late, and secret parameters got into keys again (`recovery-wipes-settings`).

**Cost.** In a fleet that has been recovered, such a thief can spread settings until `rotate --stolen`.

**Test.** `TestAfterARecoveryBranchesHaveTheSettingsThatAreShown`.
