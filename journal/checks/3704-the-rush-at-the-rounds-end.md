# 3704. The rush at the round's end

Each row is three rushes on stand-ins, on a host of its own with 32 cores ([3162](3162-where-the-time-goes.md) has the case). Nothing was run again. No question was refused or lacking, and no answer was wrong.
The last change of the product is `43d11ffa`. `9a4ca0c5` lacks only its search for peaks, and `500d02a7` and `2737c125` also lack the tiers, the quicker filters and the retest after a stall.

| Seed; case | Build | p99, s | Over 2.5 s | Worst, s | ms an answer | `e805e1da` in turn: p99; over 2.5 s |
| --- | --- | --- | --- | --- | --- | --- |
| 770113 | `9a4ca0c5` | 2.12, 2.11, 2.12 | 1, 0, 0 | 2.8 | 150 to 154 | 9.01, 14.21, 16.47; 46, 64, 80 |
| 304793, blind | `500d02a7` | 2.24, 2.21, 2.31 | 1, 0, 1 | 2.8 | 200 to 218 | 18.07, 6.68, 14.30; 133, 29, 63 |
| 770113; 1% away | `43d11ffa` | 2.39, 2.31, **3.47** | 5, 2, 28 | 4.3 | 165 to 192 | not run |
| 770113; 5% on TCP | `2737c125` | 2.40, 2.39, **2.61** | 4, 6, 9 | 3.7 | 157 to 164 | |
| 770113; the active coordinator is killed | `43d11ffa` | **4.26, 4.25**, 3.42 | 51, 54, 47 | 6.3 | | not run |
| 770113; 9,600 branches | `2737c125` | **17.05, 10.00, 10.18** | 290, 244, 247 | 20.7 | 534 to 567 | not run |

- **With all up, the p99 is met in every run,** here and on the three blind seeds of [3405](3405-the-rush-on-blind-seeds.md). It is not on 990622, whose dashboards are the heaviest that we know: [3.1 to 3.3 s](../decisions/scheduling/3750-memory-is-touched-ahead.md).
- **The classes still miss.** With all up, the worst familiar small question took 1.1 to 1.9 s outside the rush (target 1), and 1.6 to 2.1 in it (target 1.5). First-time small ones meet theirs, with 1.8 and 2.5 s. Through a kill, familiar ones took up to 4.4 s (target 2).
- **An answer takes as much of the cores as in `e805e1da`,** which had 154 to 192 and 194 to 229 ms. The target is 80.
- The fullest slow link carried 132 to 147 KB in 20 s, and no link over 46% of its rate. The aim of 80 KB is missed.
- **The emulator did not keep time at 9,600 branches,** where it was 95 to 135 ms late at the p99. [3501](../decisions/lab/3501-a-lab-for-9600-stand-ins.md)'s one run had 7.25 s. We do not know whether that was luck, or the build has become slower.
- These are the first kills that are sure to have hit the active coordinator since [3702](../bugs/fleet/3702-upkeep-chose-the-active-one.md). We did not trace the third run with 1% away.

**How near the limit.** The floor is 0.6 s, or 1.2 s where a winner cannot be foreseen. The median is 0.8 to 0.9 s, and the p99 under twice the second floor. The coordinator's work is seven times [a prototype's](../decisions/scheduling/3750-memory-is-touched-ahead.md), with no cause over a seventh of it.
