# Bug 3702: upkeep chose the active coordinator

**How it showed.** On [the whole fleet](../../checks/3703-the-whole-fleet-on-a-new-seed.md), a familiar question in a rush spent a median of 0.44 s outside the coordinator, and up to 2.5 s. We suspected the asking host, which was idle.
The coordinator that the operators asked was nearly idle too. Its log said that it had become a standby four minutes before the first question.

**Cause.** The first coordinator to be asked becomes active, so that the role settles where people ask. Since `9d270ddc` the keeper of stored totals counted as asking, in two ways: when it looked whether to fetch, and when it read another's totals.
So either coordinator became active by chance, 30 s after the start, and in about half of all fleets every question was forwarded.

Forwarding was slow in a rush for a reason of its own. Each ranking has two trades of heads, and they all took their turns on one connection.

**It made the benchmark kinder too.** `kill-coordinator` kills the first coordinator, which was then the standby. The kills in [3404](../../checks/3404-the-whole-fleet-on-twice-the-hosts.md), [3405](../../checks/3405-the-rush-on-blind-seeds.md) and the real runs of [3711](../../decisions/link/3711-a-successor-ran-out-of-share.md) had this bug, and we did not record which one died in each. The simulation has no keeper.

**Fix.** Only a question makes the first active one. Until then the coordinator that reaches most branches fetches the totals. One trade now serves all who were waiting when it began.
Our first fix (`2737c125`) missed the second way, which the test of a real pair then showed.

**Not chosen.** Letting the first question take the role from one that upkeep had chosen would halve each link's share for 2 s, just as a dashboard starts.

**Tests.** `e2e.TestFetchingTotalsLeavesTheRoleToTheCoordinatorThatIsAsked`, `mirror.TestOneCoordinatorHasTheUpkeepAndIsNotActiveByIt` and `TestAnswersThatWaitTogetherShareATradeThatBeganAfterThem`. In the last, 100 answers take five trades at most. The shared trade's gain on real hosts is not measured.
