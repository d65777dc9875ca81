# Bug 1062: a standing question gave 0 for traffic that nobody counted

**How it showed.** `treetop_standing_traffic` was 0 for branches that had never been fed, where the table says unknown.

**Found by** a model testing the fixes of outputs.

**Cause.** The fix of bug 1031 reached only questions about traffic, and not rankings.

**Fix.** The series is absent until some branch has counted.

**Test.** `coordinator.TestNoSeriesGivesTheTrafficOfAFleetThatHasNotCounted`.
