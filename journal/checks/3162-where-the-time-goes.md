# 3162. Where the time goes in a rush

The job is one rush on 2,400 stand-ins, with a real coordinator of 4 cores and emulated links (`treetop lab targets --seed 770113 stand-ins` is the same case). That is the largest size that one host of 32 cores holds. Real branches are harsher, and have not been run since `81d624b2`.

## The table

This is `2305368f`, seed 770113: the first of its three runs, and the best. All 716 answers were right.

| Seconds | A typical question | Until 90% of the branches | The slowest 1% | Until 90% |
| --- | --- | --- | --- | --- |
| waiting: the queue, or another job's view | 0.02 | 0.02 | 0.28 | 0.28 |
| waiting: the coordinator's port, or to share a call | 0.08 | 0.05 | 0.05 | 0.06 |
| waiting: the link's share | 0.01 | 0 | 0.28 | 0 |
| waiting: round trips | 0.57 | 0.57 | 1.03 | 0.98 |
| waiting: a lost packet's repair | 0 | 0 | 0.28 | 0 |
| sending | 0.14 | 0.03 | 0.65 | 0.46 |
| computing: the branch | 0 | 0.01 | 0 | 0 |
| computing: the coordinator's plan, reading and proof | 0.07 | 0.07 | 0.15 | 0.15 |
| **all** | **0.89** | **0.74** | **2.72** | **1.93** |
| **the limit** | **0.6** | | **1.35 to 1.6** | |

The time on disk is not measured apart. Stand-ins have none, and the coordinator syncs its marks once before an answer.

| When so many of the branches had answered | Half | 90% | All | The long tail |
| --- | --- | --- | --- | --- |
| a typical question's one round | 0.53 | 0.66 | 0.81 | 0.15 |
| the slowest: the first round | 0.72 | 1.03 | 1.68 | 0.65 |
| their second round, which six of eight had | 0.46 | 0.63 | 0.81 | 0.18 |

**The limit** of a typical question is the worst link's round trip. The slowest are first-time questions for 200 to 1,000 items under a prefix. Their limit is one or two such round trips, and their present bytes on an idle link of 128 Kb/s ([3060](../decisions/planning/3060-a-standing-lender.md)). So both are within twice it.

**Why the last were last.** In typical rounds: the farthest link (101 of 144), the port (30), or sending (10). In the slowest 14 rounds: sending over a slow link (6), the round trip (3), the share (3), or a repair (2). The coordinator used 1.04 of its 4 cores, or 160 ms an answer.

## Each step, on a host of its own

The p99 of each run, in seconds. A star marks a run in which the emulator did not keep time. No checked answer was wrong in any run.

| Build | Seed 770113 | Beside it, in turn |
| --- | --- | --- |
| `88bb9bc6`: the first mend of the rate test | 11.65, 11.65, 9.49 | |
| `72633aab`: and multiples of a size | 7.40, 4.28, 4.63 | the row above |
| a trial merge of the link's rules, rough values, the lender and the port | 3.05, 3.07*, 2.95 | |
| `5e6fdd5b`: and the earlier survey, among much else | 20 refused or lacking*, 20.7*, 16.7* | |
| `d1c4b0bc` | 2.66, 13.36, 11.76 | `e805e1da`: 7.35, 10.55, 7.10 |
| **`2305368f`: without the earlier survey** | **2.34, 2.41, 2.80*** | the row below |
| the same, but the lender waits for every branch | 2.80*, 2.53*, 13.28 | |

| Other cases | Build | p99 |
| --- | --- | --- |
| seed 385943, drawn blind | `003c4e72` | 3.10, 2.27, 4.54; `e805e1da` had 3.31, 3.18, 3.06 |
| 1% away | `8875935c`; `5e6fdd5b` | 5.17, 4.83, 5.42; 17.6*, 8.6*, 10.8* |
| a coordinator is killed | `8875935c` | 4.97*, 4.20, 3.68, with none refused. Familiar small ones in the rush: 4.6, 4.3, 3.4 |
| 9,600 branches | the trial merge | 21.7* with 5 refused or lacking, 8.5*, 9.1* |

None of those four was run on the last build.

## What stands in the way

1. **One link can still stall a whole rush.** The 13.28 s was `b0369`, whose code is the last build's ([3161](../decisions/planning/3161-the-simulation-missed-two-stalls.md)).
2. **The cliff is still near.** The fullest slow link carried 137 to 144 KB up, of the 153 that it may. A heavy branch's whole report for a top 1,000 is three times the mean.
3. **A question that follows another job's view** waits 2 s for it, and is the slowest or next to it in each good run.
4. **An answer costs 160 ms of the cores,** against a target of 80 ([3301](../decisions/scheduling/3301-fewer-calls-and-other-cuts.md)).
