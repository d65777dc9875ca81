# Failures of the full test run on a loaded machine

These came at a load of 150 to 390 on 32 cores.

| Test | Cause |
| --- | --- |
| `TestClosures`: a shop was killed by nobody | Process ids wrap at 32,768. Tests in `deploy` had just killed the ids of processes that had died a minute earlier. They now check whether the id is another's. That fits the times, but was not reproduced. |
| `TestOutlinesMakeRowsOfAWindowCertainAndOutliveAKill` | It copied a folder while the coordinator renamed a file in it. It now lists the folder again. |
| `TestAQuestionDoesNotOutliveTheReportOfAnAbsentMachine`, in 7 of 195 starved runs, and at `b2086de3` too | Its set-up stopped the coordinator before the survey had the key, so only a bound was saved. Sending the batch earlier did not help. The set-up now repeats until the key is saved. |
| `TestIncompleteAnswersCarry…` | It changed a setting before the coordinator was ready. |
| `TestTheDoctor` | Its log has a cut line, and the doctor now reports that gap. |
| `TestFleetKeepsItsPromisesInEachSequence` | The judge's rule for windows: see [bug 4104](../bugs/store/4104-a-restored-shop-left-its-whole-month.md). |
| `TestTheCostliestReadsAtOnceKeepToTheirMemory`: 78 MB by status, where 8 is usual | **Not found.** It came once, before a sum's long keys were made smaller. 24 starved runs since took 6 to 8 MB, and an idle store's upkeep takes nothing. What a stalled collection counts as live is a guess. The limit is unchanged. |
| `TestFaultsLoseAndDoubleNoSyncedLine/varnish` | The logger was starved, and Varnish overran its log. No count was wrong. |
| `lab check --runs months`, seed 260104371, stalled once | **Not found.** |
