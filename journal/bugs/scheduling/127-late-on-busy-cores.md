# Bug 127: a working branch was late on busy cores

## How it showed

`TestAWinnerFromACrowdNearTheCutIsFound` failed now and then. With four copies on one core, one copy's only branch was `late` although it was sending pages.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

## The cause

Depending on how much of the traffic the catalogue has seen, the plan's last round lists all 350,000 keys. Under the race detector that takes 16 s on free cores. In the failed run the coordinator's own planning took 25 s of the wait of 60 s, and the list was cut off when the wait ended.

## The fix

A round goes on past its deadline while most of its branches are still at it and are not silent. It ends at the question's bound, which is its `wait` and 40 s. A machine so slow that the work does not fit even that still gives an incomplete answer.

## The test

`TestTimeSpentOnPlanningMakesNoWorkingBranchLate`. The test that first showed it is unchanged.

## The cost

A question whose branches all trickle is answered incomplete up to 39 s later than it was.

## The cause in the plan

That only widened the margin. Nothing had to be listed: the catalogue had seen the start of the crowd but not its leader, so the branch raised its threshold above every name,
and sent one ceiling, the leader's. Stage 2 cannot name an item that it knows only by a ceiling. It lowered the threshold into the crowd, all of which then survived.

Stage 2 is now skipped if the highest peaks would leave few survivors even at the lowest values that their levels allow (`fewStandOut`). The question takes two short rounds.
`TestAWinnerThatStandsOutOfAGrownCrowdIsOpenedAndNothingIsListed` shows it. A machine that is slow enough can still run out of any `wait`.

A second way led to the same list. Names are made as short as the catalogue's count of items allows. A branch that had outgrown that count could take a stranger for a name, and stage 2 then had no candidates at all.
Such a branch now sends its leaders beside the report (`TestABranchThatHasOutgrownTheNamesSendsLeadersAndNothingIsListed`). By design a stranger still matches in up to one of 128 first rounds, and may then cost the list.
