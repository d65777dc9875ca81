# 830. What became of the known bugs

Three redesigns were to end 52 of [the bugs that were open at `bae4d86b`](393-the-known-issues-at-bae4d86b.md): [repairs by evidence](../decisions/store/320-repairs-by-evidence.md), [one rule for following](../decisions/shipper/341-one-rule-for-following.md) and [one store](../decisions/fleet/300-one-store.md).
Each was to pass its test, or have a *twin*: a harmless history that leaves the same bytes.

Nothing said which had done which, and the indexes still called all of them open. Of their 95 marked tests, 17 still exist, unmarked. The rest were rewritten, or went with their code.
A model that had written none of this matched them with today's tests, by names and cases, and read only a few bodies. It did not run the old tests on the new code.

## A branch's disk

| Bugs | Now | Tests |
| --- | --- | --- |
| 296, 515, 530, 572, 612 | ended | their own |
| 20 | ended beside a note, and otherwise a twin | four of its own; `TestAnOldFolderThatNoNoteShowsIsTheTwinOfARestart`, `TestANewCoordinatorOnAnEmptyEtcdWithAnEmptiedBranchLooksLikeANewFleet` |
| 29 | a twin | `TestAHiddenPauseBeforeABootIsTheTwinOfALongerNight` |
| 105 | a twin | `TestAPlainGapAfterAnUnseenRevertIsTheTwinOfAMistake` |
| 106 | a twin | `TestAnotherValueOfACounterWithNoDigestIsTheTwinOfItsReplay` |
| 294 | a twin | `TestAnotherBatchThanOneWithNoDigestIsTheTwinOfItsReplay` |
| 494 | a twin, and [wider than it was](385-breaking-the-repair.md#the-twins-and-the-tests-that-were-replaced) | `TestNewBatchesThatEqualLostOnesAreTheTwinOfTheirReplay` |
| 490 | ended, but a new folder obeys what it is given | `TestAFolderForgetsNothingByAMistypedRetention` |

## Logs

| Bugs | Now | Tests |
| --- | --- | --- |
| 357, 474, 550, 551, 553 | counted, or a gap. A second writer of a deleted file, unseen by a stopped shipper, is a twin | `TestWhatIsNotProvenContinuousIsAGap`, `TestASecondWritersLinesAreCountedOrInAGap`, `TestASecondWriterOfADeletedFileLeavesNothingForAStoppedShipper` |
| 16, 475, 580 | counted, a gap, or a twin | `TestOrdinaryLifeIsNoGap`, `TestSomeChangesLeaveTheBytesOfHonestTraffic` |
| 33 | a gap. Lines whose times were moved forwards also count again | `TestAnEditIsAGapAndCountsNothingTwice`, `TestLinesWhoseTimesAreMovedForwardsLookNew` |
| 34 | ended in a spool, and a twin in Varnish's own format | `TestAHostHeaderChoosesNoOtherKeyAtVarnish` |
| 605 | ended | its own |
| 110, 486 | ended for a shredded file and an abandoned rotation. Any rotation that a stopped shipper misses is now a gap, even if nothing was lost | `TestOrdinaryLifeIsNoGap`, `TestAHarmlessHistoryIsAGapIfALossLeavesTheSameBytes` |
| 111 | **still needs a person:** a restore under a new outbox is a gap | `TestAnOutboxThatDoesNotMatchTheBranchTakesOverWithAGap` |
| 185 | **given up, and wider than it was** | none |

Builds up to `368bc46` left out the lines of a key whose counter had reached 2^50, with no mark. The shipper of `bae4d86b` looked for that as it was upgraded, and found nearly every case.
That audit went with the old outbox, and so did its tests. What it had found still marks answers. A branch that skips `bae4d86b` gets no such mark.

## Headquarters

| Bugs | Now | Tests |
| --- | --- | --- |
| 196, 197, 417, 418, 512 | gone with seats and majorities | `TestNoNumberOfBranchesMakesAnAnswerExactWithoutEtcd` |
| 103, 104, 199, 575 | ended | their own |
| 198 | answered, as unverified | `TestACoordinatorAnswersWithoutEtcdAndWithoutMostBranches` |
| 334, 375 | refused | `TestACopyIsNotInForceWithoutEtcdUntilAPersonSaysSo`, `TestACoordinatorOnASecondEtcdGivesNoAnswer` |
| 392, 422 | the start is refused | `TestALoneFolderDoesNotJoinAnEtcdWithAnotherEra`, `TestAMoveToAnEtcdThatAnotherHasBegunIsRefusedWithAdviceThatLosesNothing` |
| 576 | refused: a stray coordinator's stamp needs `accept-roster` | one of its own; `TestAStampThatTheLedgerDoesNotKnowIsAVetoAndIsKept` |
| 100, 546 | a twin | `TestALostChangeThatNobodyShowsLooksLikeNoChange` |
| 297, 407 | ended, but for rotations from before the upgrade, which have a twin | `TestASealOpensAtACoordinatorThatHasMissedAnyNumberOfRotations`, `TestAHandshakeFitsASlowLinksQueueAfterAnyNumberOfRotations`, `TestASealFromAfterARotationThatKeptNoKeyLooksLikeAStrangers` |
| 504, 508 | ended | `TestEveryProcessIsShownTheStampHoweverItsHandshakesEnd`, `TestABranchThatSeveralCoordinatorsRefuseKeepsToTheShareAndIsHeardInTime` |
| 566, 610 | ended | `TestWhatWasReadFromARevokedMachineBeforeAnyWitnessDoesNotOutlastTheRecovery`, `TestAMachineWhoseJoinWasWrittenOffIsRefused` |
| 568 | **still needs `accept-loss`.** Its twin is argued in a comment, and not compared | `TestARevokedMachineThatDialsBeforeAnyWitnessLeavesADebtThatAcceptLossEnds` |
| 118 | ended for backups and invitations. [A relay of the coordinator's own user](../decisions/security/370-a-socket-for-administrators.md) can still change the roster, accept losses and revoke | `TestAdminIsNotGivenThroughARelay` |

## Two losses that the three limits do not cover

[Breaking the shipper](384-breaking-the-shipper.md#what-cannot-be-noticed) found two ways in which a *spool* loses lines unseen: a disk that zeroes unread ones, and a run of Varnish too short for its logger to see.
The third limit is about logs that Treetop does not own. Only the spool's page had these two, and the known issues now have them too.

A test now holds the indexes' "(open)" to the known issues.
