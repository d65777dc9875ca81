# Bug 2743: the console showed old state as present, and lost its reader's place

**Found by** a model trying the console as a new user would. The hidden tab and the first call were found by writing their tests.

| How it showed | Cause | Fix | Test, in `console` |
| --- | --- | --- | --- |
| "24 of 24 up" stood beside "unreachable for 2 min" for 37 s | the tile and the banner come from replies of different ages | the newer one holds for each branch. Asking again at once was not chosen: in a large fleet some branch is always returning, and consoles would stop sharing answers | `TestTheOverviewDoesNotCallABranchBothUpAndUnreachable` |
| Fleet showed "Up 24" on a return, while the coordinator hung | the list outlived the view | leaving clears it | `TestAReturnToTheFleetShowsNoOldState` |
| A tab that had been hidden passed for fresh until its replies came | its loops slept, and did not say so | they mark the page when they wake | `TestATabThatWasHiddenOwnsUpThatItIsOld` |
| A page whose first call met a restart stayed dead | nothing tried again | it does, every 3 s | `TestEveryViewOutlivesARestartOfItsCoordinator` |
| Since and Until cut off their values at 1,280 px | too many fields in a row | Wait is in the second row | `TestTheFormFitsItsTimesInTwoRows` |
| The focus was lost after Enter on a directory | its link went with the old list | the first row takes it | `TestEnterOnADirectoryKeepsTheFocusInTheList` |
| Back reopened a closed drawer, or left one open over the overview | closing was a step of its own | closing undoes the step that opened it | `TestBackDoesNotReopenAClosedDrawer` |
| Fleet's filter was lost on a reload, and its period changed the overview's | the address lacked one, and shared the other | it has the filter and the label, and each view has its own period | `TestEachViewKeepsItsOwnChoices` |
| "Today" was refused, and `last` with an early `until` blamed `since` | | any case will do, and the refusal names `last` | `TestTheFormTakesTimesAsPeopleTypeThem` |

`TestAWindowAcrossAChangeOfSummerTime` found no fault. ESLint and TypeScript found none either, and now run with the tests.
