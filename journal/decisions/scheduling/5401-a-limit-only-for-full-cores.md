# 5401. Jobs wait only for cores that have lately been full

**The problem.** On 2,352 real branches (seed 898066, coordinators of 4 cores, 100,000 packets a second) the row `full` had a p99 of 5.3 s.
98 of its 119 waits over 2.5 s came in the 8 s after a dashboard's poll met the first rush. We suspected that the limit of [4801](4801-jobs-wait-for-the-cores-once.md) held jobs on idle cores. That was half right.

## What the real run shows

| Seconds into the phase | Longest wait at the coordinator of a round's 90th-percentile reply | |
| --- | --- | --- |
| 44 to 50 | 0.02 to 0.05 s | The dashboard comes at 49.4. Seven of its panels are held, though nothing waits long for a core. |
| 50 to 53 | 0.56 to 0.87 s | **The cores are full.** Plans, which yield, wait 1 to 4 s. |
| 53 to 58 | 0.05 to 0.16 s | The panels run, and wait 0.5 to 0.9 s more for a headway that is still long. |

The coordinator used 38 s of its cores in those 15 s, and shared its host with the network's tunnels. The collector took 0.65 s of that. The port was busy for 5.2 s.

**The order made the p99.** First-time and large questions had a head start of 2 s, but needed little of it:

| Asked at 48.5 to 53 s | Median queue, s | After the queue, median and 90% |
| --- | --- | --- |
| familiar panels | 3.3 | 2.4, 2.7 |
| familiar, small | 2.4 | 2.0, 2.4 |
| familiar, large | 0.6 | 2.6, 2.9 |
| first-time, small | 1.4 | 1.7, 2.8 |
| first-time, large | 0.3 | 3.0, 5.2 |

With the same work and everyone waiting alike, that rush would have had about 4.5 s. That is an estimate.

## The design

- The limit is divided by the cores' fullness: the longest recent wait for a core, as a part of 0.1 s. A past wait halves every 5 s. A new coordinator counts as full.
- The head start is 0.7 s, and stays 2 s for a question that is both first-time and large.
- Silent rounds do not count ([bug 5400](../../bugs/scheduling/5400-silent-branches-held-all-questions.md)).

## The options

All are from `lab sim`, which did not reproduce the 5.3 s. It had 300 stand-ins, one core, 12,500 packets a second and a rush at 45 s. The costs are 4801's, times the factor shown.
The figures are the p99 in seconds of the useful answers from 20 s on, for seeds 898066, 2 and 3, with refusals in brackets. A crash has 1% failing, and kills the coordinator at 53 s.

| | Spare cores, 0.6 | Full in bursts, 2.7 | Crash, 5.5 |
| --- | --- | --- | --- |
| before | 1.65, 4.10, 2.28 | 3.14, 5.97, 2.40 | 13.4, 14.9 (6), 7.7 |
| no limit | 1.58, 4.42, 2.17 | 2.73, 5.75, 2.26 | |
| only the head start: 0.7 s, or 1 s in the crash | 1.65, 4.03, - | 2.99, 5.40, 2.40 | 13.6, 15.2 (5), - |
| lost: a limit by the present wait alone; 1 s of head start in the crash | 1.58, 4.42, - | 2.74, 5.26, 2.26 | 13.9 (8), 15.3 (11), 7.7 |
| full from 0.15 s, and 1 s of head start | 1.71, 4.42, 2.17 | 3.27, 5.31, 2.26 | 11.8 (3), 14.5 (14), 6.9 |
| full from 0.05 s, and 1 s of head start | | 3.19, 5.54, 2.32 | 11.4 (3), 15.6 (10), - |
| **the design** | 1.62, 4.42, 2.17 | 3.14, 5.29, 2.26 | 11.9 (4), 13.7 (10), 7.1 |

A crash with the factor 5 is nearer to the real benchmark's. Seeds 4 to 6 were added for it:

| Seed | 898066 | 2 | 3 | 4 | 5 | 6 | Mean |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 10.9 | 14.4 | 6.3 | 10.8 (1) | 7.3 | 7.3 | 9.5 |
| the design | 9.5 (2) | 13.4 | 5.4 | 9.3 (1) | 9.5 | 7.2 | 9.1 |

So spare cores now do as they do with no limit, and the gain elsewhere is a tenth or less.
**The price is a few refusals on overloaded cores:** 17 against 7 in the nine crashes. They come with every limit that needs evidence, most likely since the start of a rush gets in before there is any.
On spare cores the old limit also helped at times: on seed 2, and with a cold dashboard on 600 stand-ins (2.8 s against 3.2 with no limit). No real processes were timed.

**Also lost.** Taking a job's time in the queue off its headway gained under a tenth, and had more refusals in two crashes of three. A fixed cap of 1.2 s on idle cores changed nothing steadily.

## What stands in the way

In the real `full-faults` (p99 5.9 s) the cores counted as pressed for 8.7 of 15 s, while the coordinator used only 2.7 of its 4, and the port was busy for 4.6 s.
Replies waited 0.05 to 0.5 s, which makes the headway up to 1 s. Reads that wait for it count as open, so rounds last 2 s and few start in a second.
The cores still count as full then, so only the new order will help that row. The next try is not to count reads that wait for a headway while replies wait little.
