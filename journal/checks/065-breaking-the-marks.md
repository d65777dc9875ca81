# Breaking the marks on purpose

[30](../decisions/fleet/030-marks.md) planted twelve bugs in the marks, and ten were caught. Those were the bugs that the author had feared, and so had tested for.
This time we went through `internal/roster`, `internal/fleet` and `branch/standing.go` line by line, and broke each condition in the smallest way
that would still compile.

    go test ./internal/fleet -v -run EachMutation -mutate -timeout 1h

builds each defect in by an overlay, and runs its package's tests and then package coordinator's. **Of 70 defects in the marks, 29 passed
both.** All are caught now, as are 16 more in [the border](../decisions/fleet/033-one-border.md). No defect of the real code came to light.

The survivors had three things in common. Debts were tested only when told once and accepted, never refused, repeated or of another generation.
Writes were never made to fail. And tests of whole nodes hide a missing step, since the next poll makes it good. So most of the new tests
script one branch, or one store, and look straight after the step.

A failure is not always a catch. `TestBoundsOutliveTheCoordinator` fails about one time in five on a very busy machine, with or without a defect,
and so seemed to catch three. On a second look one had survived, and two were caught by other tests. One defect of the border, in the gap
between polls, showed that the new test for it was too weak.

## A catch can be lost

After the engine and the wire were replaced, the list had 90 defects. All still applied, and 88 were caught. The two others had been caught before.

- *An accepted loss is not owed first.* Its test asked for a window and expected `BEHIND`. Since [14](../decisions/time/014-time.md) a branch that has not been told the time refuses
  every window with that code, so the test could not fail. It now tells the time, and demands the right reason.
- *A watch skips a revision.* A test of whole nodes had caught it by the order of its writes. It now has a test of its own.

Both are caught again. The table is the first run's, but for those two.

| Defect | In | Caught before | Caught now by |
| --- | --- | --- | --- |
| a producer one batch short is covered | `roster/mark.go` | yes | `roster.TestProgress` |
| an absent producer is covered | `roster/mark.go` | yes | `roster.TestProgress` |
| a join takes the second batch | `roster/mark.go` | yes | `roster.TestEveryRiseOfAMarkIsSaved` |
| a join changes a shared map | `roster/mark.go` | yes | `roster.TestEveryRiseOfAMarkIsSaved` |
| a debt names what the branch has | `roster/mark.go` | yes | `roster.TestProgress` |
| a debt names producers that lack nothing | `roster/mark.go` | yes | `roster.TestProgress` |
| an equal generation covers anything | `roster/mark.go` | yes | `roster.TestProgress` |
| a newer generation forgives nothing | `roster/mark.go` | yes | `roster.TestMarksMergeInAnyOrder` |
| a newer generation keeps the old progress | `roster/mark.go` | yes | `roster.TestEveryRiseOfAMarkIsSaved` |
| an older generation is merged | `roster/mark.go` | yes | `roster.TestMarksMergeInAnyOrder` |
| the time last seen can fall | `roster/mark.go` | yes | `roster.TestEveryRiseOfAMarkIsSaved` |
| a mark is replaced, not raised | `roster/ledger.go` | yes | `roster.TestNoBranchCanMakeARecordTooLargeForEtcd` |
| new progress is not saved | `roster/ledger.go` | yes | `roster.TestEveryRiseOfAMarkIsSaved` |
| a new generation alone is not saved | `roster/ledger.go` | **no** | `roster.TestEveryRiseOfAMarkIsSaved` |
| a branch with no batches is not saved | `roster/ledger.go` | **no** | `roster.TestEveryRiseOfAMarkIsSaved` |
| a write replaces what others stored | `roster/ledger.go` | **no** | `roster.TestSavingAMarkLosesNothing` |
| a failed write is not tried again | `roster/ledger.go` | **no** | `roster.TestSavingAMarkLosesNothing` |
| a failed write is not reported | `roster/ledger.go` | **no** | `roster.TestSavingAMarkLosesNothing` |
| nothing is saved on stopping | `roster/ledger.go` | yes | `roster.TestSavingAMarkLosesNothing` |
| mending leaves out the marks | `roster/ledger.go` | yes | `roster.TestSavingAMarkLosesNothing` |
| imported marks are not saved | `roster/ledger.go` | yes | `roster.TestSavingAMarkLosesNothing` |
| other coordinators are not followed | `roster/ledger.go` | yes | `roster.TestLedgersConvergeAndMendAWipedEtcd` |
| a damaged record is taken for empty | `roster/record.go` | **no** | `roster.TestSavingAMarkLosesNothing` |
| a stored mark replaces the one in memory | `roster/record.go` | yes | `roster.TestSavingAMarkLosesNothing` |
| etcd's writes do not check for conflicts | `roster/etcd.go` | yes | `roster.TestUpdatesAreAtomicAndDurable` |
| a watch skips a revision | `roster/etcd.go` | yes | `roster.TestAWriteJustAfterTheListingIsFollowed` |
| questions are not held against the mark | `fleet/member.go` | yes | `fleet.TestAnotherCoordinatorsMarkBindsOnlyLaterQuestions` |
| the mark is read when the reply arrives | `fleet/session.go` | yes | `fleet.TestAnOvertakenReplyIsNoLoss` |
| polls are not held against the mark | `fleet/session.go` | **no** | `fleet.TestHellosAndPollsAreHeldAgainstTheMark` |
| a branch's own word that it is behind is ignored | `fleet/session.go` | yes | `fleet.TestWhatCoversTheMark` |
| only the branch's word makes it behind | `fleet/session.go` | yes | `fleet.TestAnotherCoordinatorsMarkBindsOnlyLaterQuestions` |
| a reply that is behind is counted | `fleet/session.go` | yes | `fleet.TestAnotherCoordinatorsMarkBindsOnlyLaterQuestions` |
| producers that have not moved are forgotten | `fleet/session.go` | yes | `fleet.TestTheBorder` |
| an old snapshot gets the newest progress | `fleet/session.go` | **no** | `fleet.TestAnOldSnapshotIsJudgedByItselfAndChangesNothing` |
| an overtaken reply sets the progress | `fleet/session.go` | **no** | `fleet.TestAnOldSnapshotIsJudgedByItselfAndChangesNothing` |
| an overtaken reply sets the state | `fleet/session.go` | **no** | `fleet.TestAnOldSnapshotIsJudgedByItselfAndChangesNothing` |
| a later round sets the state | `fleet/session.go` | **no** | `fleet.TestALaterRoundDoesNotSayHowABranchStandsNow` |
| batches after a window's end are not counted | `fleet/session.go` | **no** | `fleet.TestRequestsNameTheSeqWhoseProgressIsKnown` |
| the mark is never raised | `fleet/session.go` | yes | `fleet.TestAnOvertakenReplyIsNoLoss` |
| a branch that is behind does not raise it | `fleet/session.go` | **no** | `fleet.TestWhatCoversTheMark` |
| a twin raises it | `fleet/session.go` | yes | `fleet.TestABranchThatMayNotCountDoesNotRaiseTheMark` |
| a branch with other settings raises it | `fleet/session.go` | **no** | `fleet.TestABranchThatMayNotCountDoesNotRaiseTheMark` |
| a debt is not told | `fleet/session.go` | yes | `fleet.TestAnotherCoordinatorsMarkBindsOnlyLaterQuestions` |
| a newer generation is not told | `fleet/session.go` | **no** | `fleet.TestWhatCoversTheMark` |
| a debt has the branch's generation | `fleet/session.go` | **no** | `fleet.TestWhatCoversTheMark` |
| a refused debt counts as told | `fleet/session.go` | **no** | `fleet.TestADebtIsToldUntilItIsConfirmed` |
| a second debt is not told | `fleet/session.go` | **no** | `fleet.TestADebtIsToldUntilItIsConfirmed` |
| a debt is told for ever | `fleet/session.go` | **no** | `fleet.TestADebtIsToldUntilItIsConfirmed` |
| the hello is not held against the mark | `fleet/session.go` | **no** | `fleet.TestHellosAndPollsAreHeldAgainstTheMark` |
| a question claims a newer seq than its basis | `fleet/member.go` | yes | `fleet.TestRequestsNameTheSeqWhoseProgressIsKnown` |
| a poll claims a newer seq than its basis | `fleet/session.go` | yes | `fleet.TestRequestsNameTheSeqWhoseProgressIsKnown` |
| twins are not noticed | `fleet/branch.go` | yes | `coordinator.TestTwoProcessesWithOneIdentityAreNotCounted` |
| the old process is not probed | `fleet/branch.go` | **no** | `fleet.TestTheOlderOfTwinsIsProbedAtOnce` |
| a loss is accepted where there is none | `fleet/loss.go` | yes | `fleet.TestAcceptingALoss` |
| a loss is accepted without asking the branch | `fleet/loss.go` | **no** | `fleet.TestAcceptingALoss` |
| a loss is accepted in generation 0 | `fleet/loss.go` | **no** | `fleet.TestAcceptingALoss` |
| a refused acceptance is called a success | `fleet/loss.go` | **no** | `fleet.TestAcceptingALoss` |
| an acceptance is not learned from | `fleet/loss.go` | **no** | `fleet.TestAcceptingALoss` |
| a stale debt is believed | `branch/standing.go` | yes | `branch.TestAStaleDebtCannotUndoAnAcceptedLoss` |
| a debt of this generation is ignored | `branch/standing.go` | yes | `branch.TestAStaleDebtCannotUndoAnAcceptedLoss` |
| a debt does not raise the generation | `branch/standing.go` | yes | `branch.TestAStaleDebtCannotUndoAnAcceptedLoss` |
| a debt that cannot be saved is confirmed | `branch/standing.go` | **no** | `branch.TestWhatCannotBeSavedIsNotConfirmed` |
| an accepted loss is not owed first | `branch/standing.go` | **no** | `branch.TestAnAcceptedLossSpoilsTheWindowsThatItOverlaps` |
| an accepted loss starts no generation | `branch/standing.go` | yes | `branch.TestAStaleDebtCannotUndoAnAcceptedLoss` |
| an accepted loss is still owed | `branch/standing.go` | yes | `branch.TestAStaleDebtCannotUndoAnAcceptedLoss` |
| debts are cleared before the generation is saved | `branch/standing.go` | **no** | `branch.TestWhatCannotBeSavedIsNotConfirmed` |
| the generation is not saved | `branch/standing.go` | yes | `branch.TestAStaleDebtCannotUndoAnAcceptedLoss` |
| a generation that was not saved is used | `branch/standing.go` | **no** | `branch.TestWhatCannotBeSavedIsNotConfirmed` |
| the generation's checksum is not checked | `branch/standing.go` | yes | `branch.TestAStaleDebtCannotUndoAnAcceptedLoss` |
| a snapshot has no generation | `branch/standing.go` | yes | `branch.TestAStaleDebtCannotUndoAnAcceptedLoss` |
| a mark may grow without limit | `roster/ledger.go` |  | `roster.TestNoBranchCanMakeARecordTooLargeForEtcd` |
| large marks share a record | `roster/record.go` |  | `roster.TestNoBranchCanMakeARecordTooLargeForEtcd` |
| a large mark earns no longer rest | `roster/ledger.go` |  | `roster.TestNoBranchCanMakeARecordTooLargeForEtcd` |
| escapes are not counted in a mark's size | `roster/mark.go` |  | `roster.TestNoBranchCanMakeARecordTooLargeForEtcd` |
| a seq may fall | `fleet/border.go` |  | `fleet.TestRepliesThatCannotCount` |
| a seq may wrap around | `fleet/border.go` |  | `fleet.TestTheBorder` |
| a window may end before it starts | `fleet/border.go` |  | `fleet.TestTheBorder` |
| a time may be past the year 9999 | `fleet/border.go` |  | `fleet.TestTheBorder` |
| a time may be before the year 1 | `fleet/border.go` |  | `fleet.TestTheBorder` |
| any generation is believed | `fleet/border.go` |  | `fleet.TestTheBorder` |
| a generation is believed only by steps | `fleet/border.go` |  | `fleet.TestTheBorder` |
| a producer's name is not checked | `fleet/border.go` |  | `fleet.TestTheBorder` |
| producers are limited only in each reply | `fleet/border.go` |  | `fleet.TestTheBorder` |
| a later page's snapshot is believed | `fleet/border.go` |  | `fleet.TestRepliesThatCannotCount` |
| a hello may lack an epoch | `fleet/border.go` |  | `fleet.TestAHelloWithoutAnEpochIsAViolation` |
| polls need no gap | `fleet/session.go` |  | `coordinator.TestAFallingSeqDoesNotMakeThePollsSpin` |
