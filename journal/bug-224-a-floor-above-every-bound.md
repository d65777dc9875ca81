# Bug 224 (open): a missing branch that was counted before can be unbounded

**How it shows.** Many questions under new prefixes read a branch after the view of all keys last did, and their views are evicted. The branch goes away before that view is refreshed, which takes up to two minutes.
It is then unbounded for every question by that counter, though a branch that has been counted is promised to stay bounded. So it is too after a restart on a disk that had failed.

**Cause.** The fix of [bug 136](bug-136-an-older-report-after-a-kill.md). What was known of the newer snapshot is gone, and the older report may call a leader certain that an answer has shown to be overtaken. Of the two promises, this keeps the one that protects the answer.

**What was tried.** Those roofs no longer expire, go after all others but those of branches that are away, and have an eighth of the memory instead of a 32nd. With a limit of 8 MB, 30 such views now do no harm, and 100 still do.
Any finite memory can be filled, since askers choose the prefixes. Only a roof on all keys in every reply would close it, and that has a branch scan its keys for each question.

**Test.** `schedule.TestAFloodOfEvictionsLeavesAMissingBranchBounded`, marked as expected to fail.

**Meanwhile.** Ask another coordinator, or give this one more `--memory`. The bounds return with the branch.
