# A busy view lost its bases, and then filled the links

**How it showed.** In a rush a quarter of the familiar questions on the busiest view took two rounds. If most branches had lost their bases, the second round took 30 to 155 KB of each link.

**Found by** real runs of a standby, and `lab sim` on seed 424242.

**The causes.** A branch kept ten bases beyond the one last used, and nine jobs a second overlapped on that view. The next to be needed was the first to go.
A branch without its base sends a few leaders. With most branches in that state, τ came from those leaders alone, and left out even the reports that had come.

**The fix.** A view whose bases fit 1 MB keeps up to 60. A lost base still counts in τ, since the same process's counts only rise, so the second round asks for the guess's thresholds.
The reports that have come now add to the leaders' lower bounds. That is all that helps a window which has slid.

| Of 60 branches at 128 Kb/s, top 100 | The second round, KB up | Rounds |
| --- | --- | --- |
| 36 have lost their bases | 16.9, now 1.0 | 3, now 2 |
| all have | 9.6, now 1.5 | 3, now 2 |

The first figures are on 8,000 keys, and the second on 3,000. A first question takes 1.3 KB on either.

**Tests.** `plan.TestBranchesThatHaveLostTheirBasesSendAboutAsMuchAsAtFirst` and `report.TestManyQuestionsMayOverlapOnAViewWithSmallReports`.

**The cost.** Up to 1 MB more of a branch's 16 for a busy view. A window that slides just as all branches lose their bases still costs as much as without a catalogue: 6.7 KB there.
