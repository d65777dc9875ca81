# 3441. The early survey, again

## The problem

Nearly every wait over 2.5 s in the simulated rush was that of a question asked before the first catalogue. The survey waited for the links' tests, since [starting it earlier](3063-the-catalogue-and-third-rounds.md) had [stalled real rushes](3161-the-simulation-missed-two-stalls.md), for a reason that we had not found.

## The cause of those stalls

A survey goes without its last few branches, and one that starts among the tests presumably has more such. [A heavy branch without a listing](../../bugs/scheduling/3442-an-unlisted-branch-sent-32-kb.md) then sent 32 KB for each large question.
The simulated first survey reached every branch, so it showed nothing. We had guessed at listings that were too short.

## Results

The first survey again starts once an eighth of the links are tested, and those that prove faster list again with the deep lists.

| `lab sim`, 2,400 stand-ins, seed 770113, `--loading 0s`, to 72 s | The catalogue is ready after | p99, s | Over 2.5 s, of 535 | With several rounds |
| --- | --- | --- | --- | --- |
| it waits for the tests | 14.5 s | 2.79 | 15 | 68 |
| **it starts early** | 8.7 s | 2.33 | 3 | 47 |

Three real rushes on a host of their own had p99s of 8.09, 2.08 and 2.46 s, with no answer wrong or refused. In the first the emulator did not keep time, and the slowest rounds waited for the stand-ins' processors.
No slow question that they printed had waited for a link's share. Two real runs of three had stalled before. These have that day's other changes too, and no real run was made without the early survey.

## What it costs

The lender is made from a shallower catalogue. Two large questions on regions then sent 4.2 and 5.2 KB of names down a slow link, not 3.0. Two large guesses under prefixes missed an item or two, and took a second round.
