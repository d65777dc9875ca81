# Bug 82: a missing branch had no upper bound by `misses` or `bytes_missed`

**How it showed.** A branch that had been counted went away. By the first two counters it was bounded, and by the others every upper bound was null.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** Only the first two counters were surveyed before someone ranked by them, and by then the branch was gone.

**Fix.** Every counter is surveyed. One that nobody ranks by gets nothing else: no watches, no full outlines and no standing view, whose proof could be dear on counts as flat as misses often are.
A branch's listing by such a counter is renewed after its listing by the first.

**Tests.** `test/e2e/bounds_counters_test.go`, `schedule.TestEveryCounterBoundsAMissingBranchAndKeepsUpWithItsCounts`.

**Cost.** In the simulation of [bug 43](043-the-newest-snapshot.md), with four counters, the 128 Kb/s links were 5.1% full on the way up in the first two minutes, against 4.1%, and 7.6% against 6.9% under load.
The scheduler held at most 131 MB, against 102. Each branch also scans its keys by each counter for its surveys.

[Bug 135](135-gone-before-its-survey.md) covers the time before the first survey.
