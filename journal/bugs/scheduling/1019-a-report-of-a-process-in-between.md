# Bug 1019: restarts revived an old bound

**How it showed.** In the case `restarts-revive-old-bound`, a coordinator restarted, and then a branch twice. Once that was down, it was bounded at an older snapshot than an exact answer had named, and a row that had lost its place was `certain`.

**Found by** a model testing the core.

**Cause.** A report could stand in only if it was of the newest process, or of the one whose reports had been forgotten. One of a process in between was refused, and bounds were then composed at the catalogue's older snapshot.

**Fix.** Such a report counts by the batches that it shares with the newest process. If it is refused all the same, nothing is composed before it.

**Test.** `outline.TestAReportOfAProcessInBetweenIsAllowedByWhatItShares`.
