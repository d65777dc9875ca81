# Breaking the store on purpose

A test that passes says little until it has been seen to fail. `internal/store/testdata/mutations.tsv` lists about 190 small breaks, each a change of a few
characters that a careless edit could make. `go test ./internal/store -run EachMutation -mutate -v -timeout 0` builds the package with each in turn, through
the compiler's overlay so that no file changes, and requires that its tests fail. The first 85 took two minutes on four cores.

We wrote the list by hand. A tool that flips every operator would try more, but many of its changes alter only a cost, and each needs a person to say so.
The price is that the list has the blind spots of whoever wrote the code.

**Of those 85, 22 were missed at first, and two more were caught in one run and not in another.** All are caught now. None of the new tests found a defect in the store.

- The crash tests catch whatever loses a batch, but not what only weakens a second defence: the spare witness, or a read error taken for the end of the log.
- Limits that no test reached were missed: 64 losses, a count of 2^40, a counter near 2^50 that comes from a checkpoint.
- The two that were caught by luck depend on a race or a random seed. Each now has a test that sets the case up directly.
  Others in the table are caught first by a test with a random seed; they were caught in each of four runs, which is not proof that they always are.

| Part | The break | At first | The first test to fail |
| --- | --- | --- | --- |
| log | no sync before the acknowledgement |  | `TestPowerLoss` |
| log | a segment is written again after an error |  | `TestFailureThenPowerLoss` |
| log | the witness is never written |  | `TestDamage` |
| log | one copy of the witness is always the one written | missed | `TestATornWitnessLeavesTheOneBefore` |
| log | the smaller witness counts |  | `TestDamage` |
| log | one torn witness is damage | added later | `TestATornWitnessLeavesTheOneBefore` |
| log | a new segment's name is not synced |  | `TestPowerLoss` |
| log | damage is taken for a torn write |  | `TestDamage` |
| log | a read error is taken for the end of the log | missed | `TestAnUnreadableLogIsNotAShortOne` |
| log | a failing disk fills with empty segments | missed | `TestAFailingDiskDoesNotFillWithSegments` |
| log | a file is renamed before it is synced |  | `TestPowerLoss` |
| log | a checksum ignores its offset |  | `TestAFolderOfFormat1Opens` |
| log | a newer format is read | missed | `TestWhatAFolderMustNotBeTakenFor` |
| commit | a failed write is acknowledged |  | `TestFailureThenPowerLoss` |
| commit | a duplicate is applied |  | `TestRestoredStoreIsBehind` |
| commit | a gap in a first request is no loss |  | `TestRestoredStoreIsBehind` |
| commit | any gap is a loss |  | `TestBatchNumbers` |
| commit | an old duplicate shows how far a producer got |  | `TestRestoredStoreIsBehind` |
| commit | evidence of a loss dies with a failed write |  | `TestDiskFull` |
| commit | a group's earlier batches cannot overflow |  | a panic |
| commit | a refused batch keeps its slots | missed | `TestABatchRefusedAsFullLeavesItsSlotsToTheRestOfItsGroup` |
| commit | the key limit is one too high |  | `TestRefusedBatchChangesNothing` |
| commit | the queue never frees its bytes |  | `TestGroup` |
| commit | a published ledger changes |  | `TestBackupUnderLoad` |
| commit | one replayed batch pays a whole debt |  | `TestBehind` |
| recovery | the folder is not synced on opening | by luck | `TestFailureThenPowerLoss` |
| recovery | what a failed write left is replayed |  | `TestPowerLoss` |
| recovery | entries after the witness are dropped |  | `TestATornWitnessLeavesTheOneBefore` |
| recovery | a folder without its state is started afresh | missed | `TestWhatAFolderMustNotBeTakenFor` |
| recovery | a stale key file names a slot |  | `TestAgainstModel` |
| recovery | the largest counter is forgotten | missed | a panic |
| recovery | entries after the witness are not copied |  | `TestPowerLoss` |
| recovery | the state is written before its files are synced |  | `TestPowerLoss` |
| recovery | the live segment is swept |  | `TestBackupUnderLoad` |
| recovery | a restored folder is not behind |  | `TestBackupUnderLoad` |
| snapshots | a row is saved for the oldest pin only |  | `TestAFolderOfFormat1Opens` |
| snapshots | a row is saved only once |  | `TestAFolderOfFormat1Opens` |
| snapshots | the generation does not rise |  | `TestBackupUnderLoad` |
| snapshots | one undo entry too many is dropped |  | `TestAFolderOfFormat1Opens` |
| snapshots | a checkpoint's pin is shed | missed | `TestABaselineOutlivesTheUndoLogsLimit` |
| snapshots | the undo log is not bounded |  | `TestLostSnapshotSaysSo` |
| snapshots | the first undo entry is missed |  | `TestBackupUnderLoad` |
| snapshots | progress repeats the known batch |  | `TestBatchNumbers` |
| snapshots | a doubt does not make a snapshot behind |  | `TestDiskFull` |
| snapshots | a pinned snapshot's baselines are swept |  | `TestAgainstModel` |
| windows | a baseline stands for its batch's own second | missed | `TestABatchOnTheHourBelongsToThatHour` |
| windows | a batch on the hour belongs to the hour before |  | `TestConcurrentReaders` |
| windows | a baseline stands for all later times |  | `TestBackupUnderLoad` |
| windows | provisional times are trusted |  | `TestABootWithAWrongClockIsDatedAfterwards` |
| windows | a window may start before the horizon | missed | `TestWholeLives` |
| windows | a window may end just after the last safe batch |  | `TestAFolderOfFormat1Opens` |
| windows | a loss under way has no end | missed | `TestALossThatEndedAtAnUnknownTimeMayBeInAnyLaterWindow` |
| windows | the provisional end of a loss is trusted | missed | `TestALossThatEndedAtAnUnknownTimeMayBeInAnyLaterWindow` |
| windows | an unknown timeline starts the retention | missed | `TestAClockThatNobodyConfirmsAgesNothing` |
| windows | a loss reaches back before the backup |  | `TestALossDoesNotReachBackBeforeTheBackup` |
| windows | the oldest loss is dropped, not merged | missed | `TestTheOldestOfManyLossesIsNotForgotten` |
| windows | a baseline does not reach to its batch |  | `TestHoursAfterABaselineWithoutItsBatchAreKept` |
| windows | a baseline's base is dropped |  | `TestABootThatNeverMetACoordinatorLosesOnlyItsOwnHours` |
| windows | chains of files grow without bound | missed | `TestBaselinesKept` |
| windows | one hourly baseline too few is kept |  | `TestBaselinesKept` |
| windows | a boot makes no baseline |  | `TestABootWithAWrongClockIsDatedAfterwards` |
| windows | a baseline that spans a boot is dropped | missed | `TestABootWithAWrongClockIsDatedAfterwards` |
| clocks | a boot's times are not moved |  | `TestABootWithAWrongClockIsDatedAfterwards` |
| clocks | a boot that met no coordinator is believed |  | `TestABootThatNeverMetACoordinatorLosesOnlyItsOwnHours` |
| clocks | a pause moves no bound |  | `TestAPauseThatStopsUptimeCostsItsOwnHours` |
| clocks | drift is ignored |  | `TestDriftCountsAfterDaysWithoutACoordinator` |
| clocks | times in the future stand |  | `TestWhenEveryClockIsWrongForAWhile` |
| clocks | a contradiction settles at once |  | `TestWhenEveryClockIsWrongForAWhile` |
| clocks | a coordinator alone is believed |  | `TestOneWrongCoordinatorMovesNothing` |
| clocks | two wrong clocks overrule the timeline |  | `TestOneWrongCoordinatorMovesNothing` |
| clocks | an old correction undoes a newer one | missed | `TestCorrectionsApplyInTheOrderInWhichTheyWereMeasured` |
| clocks | a correction near the timeline is ignored | missed | `TestALossThatEndedAtAnUnknownTimeMayBeInAnyLaterWindow` |
| clocks | uptime that goes back is the same boot | missed | `TestUptimeThatGoesBackIsANewBoot` |
| clocks | a finished hour gains a batch |  | `TestFinishedHourStaysPut` |
| clocks | a rough correction displaces a right wall clock | added later | `TestACorrectionDoesNotDisplaceARightWallClock` |
| forgetting | a snapshot does not hold the horizon back |  | `TestAgainstModel` |
| forgetting | a slot that has just moved is forgotten | by luck | `TestAKeyThatMovesWhileItIsBeingForgottenStays` |
| forgetting | a huge count is inherited | missed | `TestABranchThatGetsNoMoreBatchesForgetsAllButItsHugeCounts` |
| forgetting | only the first counter is compared |  | `TestAMachineThatIsPausedEveryNightStillForgets` |
| forgetting | no hour is spared |  | `TestAFullBranchRecoversByItsRetention` |
| forgetting | an unknown timeline ages the data | missed | `TestAClockThatNobodyConfirmsAgesNothing` |
| forgetting | a new horizon brings no checkpoint | missed | `TestABranchThatGetsNoMoreBatchesForgetsAllButItsHugeCounts` |
| forgetting | a full branch does not try again |  | `TestAFullBranchRecoversByItsRetention` |
| forgetting | lifetime totals are offered after forgetting |  | `TestRetentionKeepsTheSize` |
| forgetting | a contradiction stops ageing altogether | added later | `TestAMachineThatIsPausedEveryNightStillForgets` |

## After the changes of [18](../decisions/store/018-a-branch-at-full-size.md) and [19](../decisions/store/019-first-reads-and-one-core.md)

The list had grown to 94 with 18, and all were caught. With 19 one went with its code, and 65 came: on columns, scans, prefixes, key files and the budget.
Most of the new tests were written with the list in hand. Five breaks were missed even so, and are caught now.

| The break | Why it was missed | Its test |
| --- | --- | --- |
| a file is copied without those that it builds on | only a baseline from an old log has a base and the new format | `TestAFolderOfFormat1Opens` |
| a baseline's base is dropped | caught before; now only old folders have bases | `TestOldBaselinesStayWhileOthersBuildOnThem…` |
| a window may start before the horizon | the same: only a base outlives the horizon | the same |
| a merge takes an error for the end | the count of keys is a second defence | `TestAMergeStopsAtTheErrorOfAnySource` |
| the table of new keys loses some as it grows | no group repeated a new key after so many others | `TestANewKeyHasOneSlotHoweverManyOthersItsGroupBinds` |

**A catch that made no sense found a defect.** `TestAgainstModel` caught a break that changes only a cost. It had failed by itself: loading a window, or
writing a key file, could spend the budget and so drop an old snapshot in the middle of a read, with no update in sight. Only updates drop snapshots now.
Every break that this test had been the first to catch was run again.

**An old test found a weakness that chains had hidden.** On a machine that is paused every night no baseline stands for any time. Each was kept only because the
next built on it, and so could become the horizon. Without chains the branch never forgot a key. With a retention, each day's last baseline is now kept for that purpose.

`go test ./internal/store -run WholeLives -v -timeout 0 -lives 100 -days 365` then passed: 133 branch-years, 755,378 windows right and none wrong.
