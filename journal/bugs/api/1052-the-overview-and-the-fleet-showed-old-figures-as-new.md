# Bug 1052: the overview and the fleet showed old figures as new

**How it showed.** The overview's chart still ended at "now" after ten minutes. With a branch away, a row's hit ratio had its old snapshot in it, under a banner that said otherwise, and the column did not name its counter. Sorted by traffic, Fleet put that branch last, under a green Exact. "As of" was the time of asking, and a window that had not ended did not say so.

**Found by** a model testing the console.

**Cause.** The chart was asked for once. The ratio over all snapshots was preferred to that of the branches that answered. Fleet sorted unknown figures last, and asked for traffic once a minute whatever it had learned since.

**Fix.** Every chart gives its time, and the overview renews its own each minute. While a branch is away, ratios are those of the others. Fleet sorts by state first, and asks again as soon as a branch of an exact answer is out. Answers are dated by their middle snapshot, and an unfinished window says "so far", on the command line too.

**Test.** `console.TestTheOverviewsChartRenewsAndGivesItsTime`, `TestTheOverviewsRowsAreOfTheBranchesThatAnswered`, `TestTheFleetsTrafficPutsABranchThatGoesAwayFirst` and `TestAnAnswerIsDatedByItsSnapshots`.

**Cost, and what is left.** A visible overview on which a period has been picked asks for one history a minute.
