# Bug 1609: holes in the mends of restores

**Found by** a model testing those mends, on real processes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A sound branch was `behind` after two long outages with a restart between (`restart-forgets-what-was-shown`). | The fix of [1208](1208-a-lost-machine-takes-its-evidence.md) logs what was shown only with the next batch. | A run's last 256 batches may have been shown. | `TestARestartForgetsNoTipThatWasShown` |
| A kill made a gap of late lines (`kill-makes-late-lines-a-gap`). | Since [1601](1601-a-second-start-forgot-flaws.md), a folder took over its own older note's records once it had joined them. | A folder that goes on from the note's tip knows those that its own cover. | `TestAKillBeforeTheNoteMakesNoGapOfLateLines` |
| A backup of `4b159d91` still forgot a shipper (`old-backup-forgets-shipper`). | It has no list of feeds for the fix of [1605](1605-an-empty-folders-feeds-replaced-a-backups.md) to keep. | Beside an unrelated note its list is unknown, so its shippers are presumed. | `branch.TestANewMachinesFirstFeedsHideNoShipperOfABackupWithNoList` |
| An hour was exact without 99 lines that an empty folder had taken after `accept-loss` (`empty-folders-late-lines-forgotten`). | The fix of [1606](1606-an-empty-start-spoiled-every-window.md) assumed that the folder had its producer's earlier lines. | It does not apply after a write-off, or to reused numbers. An acceptance before a folder's first run now counts as one. | `TestAnEmptyFolderThatWroteOffItsPastMayHaveLinesOfAnyTime` |
| With 1,900 producers and eight counters, a true replay beside the note needed `accept-loss` (`many-producers-replay-refused`). | The mark had no room for the origins of 1208, so its claim failed. | The note's claim decides. | `TestAMarkWithNoRoomForOriginsDoubtsNoReplayThatTheNoteBearsOut` |

**What is left.** The first widens [bug 1607](1607-an-old-digest-is-not-kept.md) to a lost tip that lies so near the end of a run.
