# 3405. The rush on blind seeds

Each row is three rushes on 2,400 stand-ins, on a host of its own with 32 cores ([3162](3162-where-the-time-goes.md) has the case). The emulator kept time in the rows of this build. No question was refused or lacked branches, and no answer was wrong.
`76a8b93a` has the product code of `82417bcf`. `56bb2653` lacks the last mends of links, reports and key spaces.

| Seed; case | Build | p99, s | Over 2.5 s | Worst, s | `e805e1da` in turn: p99 |
| --- | --- | --- | --- | --- | --- |
| 955889, blind | `76a8b93a` | 2.16, 2.23, 2.42 | 3, 1, 1 | 2.8 | 4.03, 2.97, 14.00 |
| 346753, blind | `56bb2653` | 2.11, 2.16, 2.15 | 4, 2, 3 | 3.3 | 5.62, 5.11, 7.74 |
| 954433, blind | the earlier `64f18a51` | 2.18, 2.27, 2.31 | | | 7.04, 7.88, 6.15 |
| 770113; 1% away | `82417bcf` | **2.97**, 2.44, 2.24 | 39, 5, 2 | 4.2 | not run |
| 770113; a coordinator is killed | `82417bcf` | 3.28, 3.83, **4.32** | 40, 41, 60 | 5.9 | not run |

With all up, seed 770113 was last run on an earlier branch: 2.08 and 2.46, and 8.09 on a host that lost 188 s to neighbours ([3441](../decisions/planning/3441-the-early-survey-again.md)).

- **The classes still miss.** On 346753, familiar small questions took up to 1.1 to 1.9 s outside the rush (target 1), and 1.3 to 2.0 in it (target 1.5). Through a kill they took up to 3.3 to 4.4 (target 2).
- **The kill is no better than `3b596eb6`,** which had 3.25, 3.92 and 3.83. In its worst run `b1531` waited 4 s for its share, as in [3620](../decisions/link/3620-what-a-restart-costs-a-link.md). That link is the next to trace.
- An answer takes 141 to 197 ms of the cores (target 80). No link carried over 48% of its rate.
