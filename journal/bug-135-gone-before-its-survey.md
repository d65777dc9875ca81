# Bug 135: a branch that goes away before its first survey is bounded only by what was asked

**How it shows.** A branch joins, is counted by one counter, and goes away at once. By any other counter its upper bounds are null, although `stays-bounded` makes no such exception. The answer is true, and says that it is unbounded.

**Cause.** A report bounds one counter. The others wait for their surveys, and a survey for a few branches waits up to a minute for others to join it.

**What was considered.** Surveying at once would shorten that time, and not end it. To end it, every report must carry a bound on every counter, which needs a scan for each at the branch. That is not built, and the bug is open.

**Test.** `schedule.TestABranchThatGoesBeforeItsFirstSurveyIsBoundedByEveryCounter`, which is marked as expected to fail.
