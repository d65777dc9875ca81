# Making every estimate wrong

## The problem

An estimate may order work, but only evidence may drop a branch. To hold the code to that, we make the estimates wrong by up to ten times, with all branches up, and require exact answers.
The first such test (`75a2fcf`) ran the plan alone, and so said nothing of the scheduler.

## Three tests

Each is called `TestWrongEstimatesCostTimeAndNoAnswer`, and `-estimate-trials` sets its length.

| In | What is wrong | What is real | The longest run | A planted fault that fails it |
| --- | --- | --- | --- | --- |
| `plan` | links' rates, and the catalogue's counts of items | the plan, on data that is rich in ties and plateaus | 4,000 trials | trying no round that looks longer than the budget |
| `schedule` | round trips, rates, credit, share, the roster's rate, the port, prices, and the size of each read | the scheduler and plans | 45 fleets | giving up on a call after twice its predicted time and 1.5 s |
| `lab/sim` | round trips, rates, credit and the roster's rate | those, and links on which calls queue | 45 fleets, 2,070 questions | the same |

No answer was inexact in those runs. A wrong price may have a question refused: 15% were in the simulation, whose bursts are meant to fill the links.

## What went wrong

**The two new tests could not fail at first.** We drew each figure's error on its own, and the planted fault passed. A predicted time is a sum, so nearly always some term of it was ten times too *long*.
Now a third of the fleets have every error on the hopeful side, and a third on the gloomy side.

**The plan's test passed at 64 trials, and failed in 3 of 1,000** once [thresholds were split in a new way](../planning/112-hard-traffic.md). Later a fourth failed. All were the rule that keeps a liar from filling every link:
if one branch makes the proof too dear for the others, it is listed as over budget and the round is not tried. "Too dear" is an estimate, and an honest branch with a few hundred tied items met the rest of the rule.
Now a branch is blamed only for what no wrong rate can explain: more survivors than a view may name, or a threshold that takes three quarters of τ even if its link is ten times as fast as we think.

## What is left

The two aims cannot be told apart in the end. An honest branch with over 6,000 survivors of its own, in a fleet whose links are thought far slower than they are, would still be dropped on an estimate.
So would a question whose winners have vanished, and any whose round looks over ten times too long.
