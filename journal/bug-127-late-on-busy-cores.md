# Bug 127: a working branch was late on busy cores

## How it showed

`TestAWinnerFromACrowdNearTheCutIsFound` failed now and then. With four copies on one core, one copy's only branch was `late` although it was sending pages.

## The cause

Depending on how much of the traffic the catalogue has seen, the plan's last round lists all 350,000 keys. Under the race detector that takes 16 s on free cores. In the failed run the coordinator's own planning took 25 s of the wait of 60 s, and the list was cut off when the wait ended.

## The fix

A round goes on past its deadline while most of its branches are still at it and are not silent. It ends at the question's bound, which is its `wait` and 40 s. A machine so slow that the work does not fit even that still gives an incomplete answer.

## The test

`TestTimeSpentOnPlanningMakesNoWorkingBranchLate`. The test that first showed it is unchanged.

## The cost

A question whose branches all trickle is answered incomplete up to 39 s later than it was.
