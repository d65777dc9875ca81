# 3460. A second round starts before the first has ended

## The problem

With 1% away the real rush had a p99 of 2.7 to 3.0 s, and with all up 2.3 to 2.8. We listed each slow question's rounds, and logged the open calls of every slow round with their evidence.
Nearly all were first-time questions of two rounds. Each round had nine tenths of its replies after 0.65 s, and ended at 1.1 to 2.2 s: on a repair, or on a failing branch against which there was no evidence yet. The two tails added up.

All figures are from `lab sim --stand-ins 48 --loading 0s` with the benchmark's rush of 2,400 branches, to 68 s. Each run was made once. A repair strikes by chance, so two or three waits are noise.

## The design

When a first-time question's first round lacks only 2% and has had no reply for 50 ms, the second is planned as if those were absent, with room kept for their thresholds. Their calls stay open, and become part of the second round.
Each gets its second read when its first reply has come. So no branch is asked more often, none is given up sooner, and a failing one gives its evidence while the others work. If the first round may be the only one, the plan says so and it goes on.

| Option | Verdict |
| --- | --- |
| Drop the late leaders, and pin again with the second read | Not built. It would save the late branch's own repair too, 0.4 s in a quarter of such questions. But it serves only leaders, and the branch's threshold would be chosen blind |
| Send the second read at once, behind the first | Not built. Its reply can overtake the first, and is checked against that as it is read |
| Overlap familiar questions too | No. They seldom have a second round, and each would be assessed twice |
| Overlap in small fleets | No. The slowest link is last in both rounds, and one late branch of 50 often has a winner of its own |

## Five smaller changes

- **A short job starts behind as much work as its link's credit carries.** The limit was 6 s with 3.5 s of credit, and else 4. After the links' tests they had 3.3, so a first dashboard's last panels queued for 1.8 s. The oldest claim's room had to grow with it, which a test caught.
- **Views take turns for the longest list of leaders.** Every panel had asked the same fastest link for 30 KB, and it ended their rounds at up to 2.1 s.
- **Small plans have their own cores.** Two first surveys held both of those for ordinary plans, and panels spent 0.5 to 0.7 s between rounds. Now it is 0.3 to 0.4.
- **A first-time question goes alone if it takes up to a second of a slow link,** and follows another job for the queue's sake only from 8 s of work. It was 0.5 and 4. A top 200 behind a top 500 had waited 1.1 to 1.8 s for its view, and no question of a rush follows now.
- **Lag counts once a branch has answered one call in time,** not three. A new coordinator had been blind to it for 8 s. A suspect also gets no new time for a second round, and one that keeps failing does not get the time for a whole report (two familiar questions of 2.5 and 2.6 s).

## Results

Each cell has the waits over 2.5 s, the eighth longest and the longest.

| The first 10 s, of seed 770113 | All up | 1% away |
| --- | --- | --- |
| before | 10; 2.77; 4.02 | 21; 3.27; 4.75 |
| overlap | 10; 2.66; 3.67 | |
| and turns for the longest list | 7; 2.40; 4.18 | |
| and starting by credit | | 12; 3.09; 3.57 |
| **and cores for small plans, and earlier evidence** | **14; 2.62; 3.30** | **11; 2.67; 3.36** |

| The whole run | Before | After |
| --- | --- | --- |
| 770113, 1% away | 27; 3.27; 4.75 | 13; 2.74; 3.36 |
| the same, after the first 10 s | 6; 2.28; 3.02 | 2; 2.07; 2.85 |
| 770113, all up | 11; 2.77; 4.02 | 14; 2.62; 3.30 |
| the same, after the first 10 s | 1; 2.00; 2.61 | 0; 2.14; 2.45 |
| 690100, heavy dashboards | 11; 2.86; 3.75 | 7; 2.47; 3.14 |

No answer was wrong or lacked too many branches, and none in those runs took a third round.
With the same day's other changes, the whole 110 s with 1% away had a p99 of 2.67 s, and 11 of its 12 waits over 2.5 s in the first 10 s. Seed 41207, to 68 s, had 6; 2.29; 4.38.
**None of this has been timed with a real coordinator on a quiet host.**

**Starting by credit is a trade-off.** A first dashboard is bound by its bytes. Started together, its large panels end 0.9 s sooner and its small ones 0.2 s later, which on one seed put more of them over 2.5 s. On 690100 the median of the first 10 s rose from 1.6 to 1.9 s.

## Wrong guess

We expected the overlap to take 0.5 s off most questions of two rounds. With all up, their mean is unchanged at 1.7 s. Only a quarter of rounds have a repair, and after leaders the late branch then needs a round trip of its own.
It gains 0.5 s where a guess is followed by survivors (2.2 to 2.4 s became 1.7 to 1.9), and where branches fail.

## What is left

- **Nearly every wait over 2.5 s is asked before the first catalogue,** which is ready 6 s after the first question. A dashboard then sends leaders and reports for 17 panels over each slow link.
- Three of ten large first-time questions in the rush still take a second round, as before.
- A branch that is throttled before its first call has never kept up, so its lag is no evidence.
- A poll of familiar panels takes 0.8 s, or 1.1 to 1.6 in a rush. Its 2 KB on the slowest link make the floor 0.73.
- A question on a region can spare no branch, and so waits for evidence.
- Where each winner is one branch's own, a late branch often has one, which costs a third round. That was not measured on 400 branches or more.
