# 691. Why rows are in doubt

## The problem

With 1% away, 93% of a small question's rows should be certain, and 90% in a window. [430](430-pieces-of-a-history.md) had 94 to 98% on 80 full-size branches, but 79% for all time on 2,400 small ones, and did not know why.

## The cause

A build for the purpose judged each answer again under other rules, so a row's cells are on the same answers. All runs are simulated. Cells are % of rows certain.

| Fleet | Answers | As built | Roofs 4 times lower | 16 times lower | If a wider report need not be matched |
| --- | --- | --- | --- | --- | --- |
| 600 × 10,000, six dead; seed 4811; all time | 103 | 78.8 | 86.3 | 91.0 | 97.3¹ |
| 200 × 1M; seed 690005; all time² | 195 | 82.6 | 87.0 | 89.9 | 93.4 |
| the same, `last=5m`² | 260 | 73.8 | 70.2 | 74.7 | 94.9 |

¹ With roofs of 0. ² No branch failed. Each answer was judged without a random 1% of them, as if they had just died, which averages over branches and times of death.

**Nearly all the doubt is under prefixes two or three directories deep, and comes from one promise.** A missing branch is named at least at its newest report that covers the question (P31).
Somebody asks about all keys every few seconds, so that report is nearly always newer than the last outline. Only a roof covers the minutes between, and the branch's hottest key sets it.
At 200 × 1M, rows were 99% certain up to one directory deep, 87% at two and 56% at three.

The size of the fleet is not the cause. Small branches are worse because a narrow directory has few keys that all share, so the cut is low. The good figure of 430 came from one missing branch and 40 answers.

## Options

| Option | Gains | Verdict |
| --- | --- | --- |
| Outlines of up to 64 KB, not 24, in sizes a fifth apart, not a half | in windows, 1.6 and 2.4 points on two seeds³; none for all time | Taken. At 2,400 branches they may take 14 GB of disk, where 5.4 did. A slowest link carried 179 KB up in ten idle minutes, against 173. |
| Match a wider report only if it says something new about the question's own keys | up to the last column, which meets both aims | **Not taken: it narrows a promise.** The answer would name a snapshot up to five minutes older. |
| List the 32 hottest keys beside each roof | by our estimate 7 to 15 times lower roofs: 6 to 10 points for all time, and none in windows | Not built. Recaps, which ride on questions' replies, would be ten times as long, and both aims would still be missed. |
| Roofs by directory | not measured | By our estimate 24 KB a step on questions' replies. |

³ Without wider reports: 87.6 to 90.0 at 400 × 1M, with different branches taken away, and 89.1 to 90.7 at 200 × 1M, with the same. With them the gain can only be smaller.

So **the aims are missed**, but for questions on all keys or a first directory. `certain_among_answered` is at or near 100% throughout.

[The whole fleet](../../checks/692-the-whole-fleet.md#rows-certain) had 87% for all time, and 99% in windows that panels poll.

## A day and a week

`lab sim --branches 100 --counters 20000 --interval 5s`, with a short `--hour`, after more than eight of its days. No answer was wrong. Cells are % of small questions' rows certain, and the answers.

| One branch | All time | `last=24h` | `last=168h` |
| --- | --- | --- | --- |
| is away at a time, for up to six of its hours; `--hour 5m --rate 10 --links 2000kbps/300ms --seed 690008` | 96.4 (326) | 93.2 (616) | 90.5 (151) |
| has been dead for 36 of its hours; the same | 94.5 (281) | unbounded, as promised (369) | 83.9 (66) |
| is away at a time; `--hour 1m --rate 2 --age 1h --links 20000kbps/100ms --seed 690006` | 92.9 (227) | 87.9 (365) | 74.9 (95) |
| has just died; the same | 97.6 (259) | 92.6 (553) | 80.1 (158) |

The second fleet has so little traffic that many rows tie at one request. In it one branch was bounded by nothing but its roof of all time, and we did not find why.

## A wrong turn

Our first probe said that roofs cost under one point on large branches, and so we turned to the outlines' depth. But a query lets go of a branch's earlier reports once it answers, so the probe had never seen a wider one.
It showed because only 24 of 1,044 bounds had a roof.
