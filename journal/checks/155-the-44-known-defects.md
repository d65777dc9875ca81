# The 44 known defects, and their tests now

## The problem

Forty-four tests failed at `4c62676`. Each case was to be kept, and as strict. They were moved into the project by those who mended
the defects, while the code under them was being rewritten. That is when a test is most easily weakened without anyone meaning to.

## What was done

Someone who wrote none of the mends compared each test with its counterpart, function by function, shared set-up included. All 44 have one, all of those
pass, and none is weaker. "The same" means that only names and set-up differ.

One test could have passed for the wrong reason. `TestAFewBadLinksDoNotHoldUpTheRest` writes its rogue's frames as bytes, and a malformed frame
would merely end the connection. It now checks that the rogue is still connected.

| The case | Where it is | Against the original |
| --- | --- | --- |
| `TestACounterThatIsAddedUnderAWrongClockIsDatedAfterwards` | `coordinator/coverage_test.go` | The same. |
| `TestALongerRetentionDoesNotClaimWhatWasForgotten` | `coordinator/coverage_test.go` | The same. |
| `TestCountedSinceDoesNotBelieveTheWallClock` | `coordinator/coverage_test.go` | The same. |
| `TestCountedSinceOutlivesADisk` | `coordinator/coverage_test.go` | The same. |
| `TestCountedSinceStaysWhileTheBranchIsAway` | `coordinator/coverage_test.go` | Stricter: with `also`, and after a restart. |
| `TestAMissingBranchCountsAtItsLastReportOnTheSameKeys` | `coordinator/last_known_test.go` | The same. |
| `TestAnAcceptedLossDoesNotComeBackWhileTheBranchIsAway` | `coordinator/last_known_test.go` | The same. |
| `TestALargeQuestionOnLongKeysLosesNoBranch` | `coordinator/limits_test.go` | The same. |
| `TestAWinnerFromACrowdNearTheCutIsFound` | `coordinator/limits_test.go` | The same. |
| `TestARosterOfTheSameVersionGivesNoBranchTheReportsOfAnother` | `coordinator/same_version_test.go` | The same. |
| `TestALogWithoutACacheStatusGivesNoHitRatio` | `coordinator/shipper_test.go` | Stricter: a client also forges the last field. |
| `TestTheFirstLinesAfterACounterIsAddedCountInIt` | `coordinator/shipper_test.go` | Stricter: all 500 must be counted. |
| `TestLastDoesNotRestOnOneWrongClock` | `coordinator/time_test.go` | Stricter: only a refusal or an incomplete answer will do, for lookups too. |
| `TestAWrongCoordinatorCostsARightOneNoWindow` | `coordinator/two_clocks_test.go` | The same. |
| `TestABranchOfAnOlderProtocolIsNotSaidToHaveABadCertificate` | `coordinator/upgrade_warning_test.go` | The same. |
| `TestOneIdentityCannotLowerThePortsCapacity` | `fleet/port_test.go` | The same. |
| `TestADashboardOnTheLastQuarterHourDoesNotGetWorseWithTime` | `lab/sim/dashboard_test.go` | The same. |
| `TestFamiliarQuestionsThatLeaveTogetherLoseNoHealthyBranch` | `lab/sim/dashboard_test.go` | The same. |
| `TestABranchThatCannotConnectTriesAnotherPort` | `link/dial_test.go` | The same. |
| `TestABranchTriesEachAddressOfACoordinatorsName` | `link/dial_test.go` | The same. |
| `TestRenewalLetsOpenCallsFinish` | `link/dial_test.go` | The same. |
| `TestABranchWorksThroughATunnelOf1280Bytes` | `link/packet_test.go` | The same. |
| `TestALinkThatDropsLongPacketsDoesNotPassForSound` | `link/packet_test.go`, as `TestLongRepliesGetThroughATunnelThatComesLater` | Stricter: the replies must arrive. |
| `TestAStrangerWhoPassesAChallengeOnDoesNotTakeTheConnection` | `link/packet_test.go` | The same. |
| `TestOneCoordinatorDoesNotGiveAwayTheResetTokenOfAnother` | `link/packet_test.go`, as `TestAStrangerCannotEndAConnection` | There are no tokens now. The stranger replays another coordinator's answer for an hour. |
| `TestOneBranchWithEightConnectionsCannotLowerThePortsCapacity` | `link/port_test.go`, as `TestAFewBadLinksDoNotHoldUpTheRest` | Links no longer have a say in the port's capacity. 200 links in place of 600, but a wave may also get no slower or dearer. |
| `TestShortCutsOfAFewLinksDoNotLowerThePortsCapacity` | `link/port_test.go`, as `TestAFewBadLinksDoNotHoldUpTheRest` | Stricter: the capacity may not fall at all, and is checked during the cuts. |
| `TestAPolicedLinkIsNotOverrated` | `link/share_test.go` | Stricter: no margin on the rate or the share. |
| `TestASurvivorBeyondTheListedPeaksIsOpened` | `schedule/crowd_test.go` | The same. |
| `TestAQuestionBehindAnotherTakesThreeRoundTripsAtMost` | `schedule/queue_test.go` | The same. |
| `TestAWithdrawnQuestionGivesBackItsTimeAtThePort` | `schedule/queue_test.go` | Stricter: answered within 4 s. |
| `TestOneAskersWaitsLeaveMemoryForOthers` | `schedule/queue_test.go` | Stricter: a wait of over 2 s counts as a refusal. |
| `TestAQuestionEndsThoughTheCoordinatorStallsAgainAndAgain` | `schedule/rogue_test.go` | The same. |
| `TestBranchesThatHaveLeftTheRosterAreForgotten` | `schedule/upkeep_test.go` | The same. |
| `TestUpkeepGoesOnAfterABranchLeavesTheRosterInMidJob` | `schedule/upkeep_test.go` | The same. |
| `TestAViewBoundsABranchByItsNewestReportAlthoughThatIsNoBase` | `schedule/views_test.go` | The same. |
| `TestReportsStayWithTheirBranchWhenTheRosterChangesWithinAVersion` | `schedule/views_test.go` | The same. |
| `TestAClientCannotMakeALogPassForBinary` | `ship/hostile_test.go` | The same. |
| `TestALongRequestThatRepeatsDoesNotStopTheLog` | `ship/hostile_test.go` | The same. |
| `TestADayWithNothingButAHeaderDoesNotStopTheLog` | `ship/survey_test.go` | The same. |
| `TestLinesAfterASkipAreReadFromTheRotatedFile` | `ship/survey_test.go` | The same. |
| `TestASecondPauseCostsOnlyItsOwnEdges` | `store/clock_test.go` | The same. |
| `TestABranchRecoversFromANightWithAFullDisk` | `store/room_test.go` | Stricter: the disk must really fill, and every batch after that must be taken. |
| `TestAQuietHourDoesNotWriteEveryCounterAgainAndAgain` | `store/room_test.go`, as `TestAQuietHourWritesNextToNothing` | Stricter: 0.2 copies in place of 6, and the window is read after a restart. |
