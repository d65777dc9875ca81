# A lender from half way through a load misled its questions

**How it showed.** On 2,352 real branches two questions for the top 1,000 were familiar, and yet took 14.6 and 10.3 s. The first had 76,403 survivors. The second sent 30 KB up a mean link.

**Found by** reading their explanations. We infer the cause: the coordinators were up during the 150 s for which the branches were loaded.

**The cause.** A view is refreshed by its growth, which takes two reads to measure. So [the lender](../../decisions/planning/3060-a-standing-lender.md) was left for 15 minutes, whatever the counts did. Its borrowers took its totals for exact, too.

**The fix.** It is dropped once a tenth of the branches have outgrown their reports by 30%, as the watches show. That needs none of upkeep's budget, and questions then go by the catalogue. None is made while counts grow by that much in two minutes.

The lender also asks, every 15 s at most, for the bases that it lacks. A branch that was late for it, or had restarted, was sent all names by every borrower until the next refresh.

**Tests.** `schedule.TestALenderThatTheBranchesHaveOutgrownMisleadsNoQuestion`, where 97 KB in two rounds became one round, and `TestTheLenderAsksOnlyARestartedBranchForTheBaseThatItLost`.

**The cost.** In a fleet's first hour the lender is made anew where a refresh might have done: about 15 KB of a slow link for each counter, in place of 5.
