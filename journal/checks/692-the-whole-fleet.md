# 692. The whole fleet

[690](../decisions/lab/690-the-question-for-many-hosts.md) has the question. **The target is missed by far:** a coordinator of two cores cannot keep up even between rushes. No answer was wrong, and nothing acknowledged was lost.

## The run

One run of `e7ab563a`, for 271 core-hours. 2,400 branches of 5.05M counters and 3,000 updates/s ran 24 to a virtual host of 8 cores, on 101 hosts. Three more had the askers, two coordinators and etcd.

    treetop lab targets --hosts 104 … --seed 690100 full full-faults full-crash full-cores

Loading took 208 s. The branches took 878 GB, and 97 to 164 of their 808 cores. A host lost up to 12% of its time to its neighbours in the first row, and the coordinator's was among the worst. In the last row one lost 35%.
**This seed's two dashboards are heavy:** they sent 3.3 panels a second, which was 42 to 48% of all questions.

Waits are in seconds, and a refusal is infinite.

| Row | Asked | Refused | Median | p99 of the answered | Familiar small, median | Coordinator: cores; GB |
| --- | --- | --- | --- | --- | --- | --- |
| `full`: all up, from cold, 4 minutes | 1,843 | 204 | 6.5 | 35 | 4.7 | 1.47; 3.8 |
| `full-faults`: 1% away, 3 minutes | 1,244 | 190 | 9.6 | 65 | 9.1 | 1.52; 3.9 |
| `full-crash`, 3 minutes | 1,226 | 381 | 12.4 | 52 | | 0.98; 3.9 |
| `full-cores`: 8 cores, just after both coordinators were killed, 2 minutes | 936 | 89 | 4.5 | 37 | 2.7 | 2.14; 3.7 |

In `full-crash` 1% were failing, and a region of 50 was cut off for a minute. Three hosts with 72 branches lost power for 15 s; 33 of those had their data on the disk that drops unsynced writes. In a rush the first coordinator and etcd's leader were killed.

No link carried over 45% of its rate for 20 s. No node died unbidden, and no question failed but by refusal.

## The check

All 5,556,958 acknowledged batches were kept: no branch asked for one again, and each took a later one after the last answer.

All 4,385 answers were checked in full, unlisted keys included, and none was wrong. That took 9 core-hours and 10 GB.

## Why it is slow

**1. Two cores are too few.** An answer cost 220 ms, so 7.4 questions a second need 1.65 cores before any rush. The process never had over 1.6 for 15 s.

| Of the coordinator's time in `full` | % |
| --- | --- |
| applying differences to reports, and packing them again | 22 |
| planning, and finding peaks | 19 |
| the collector, with its barriers and assists | about 17 |
| starting and accepting calls | 13 |
| under the engine's lock | 11 |
| packets | 9 |
| saving | 3 |

**2. With eight, the links and the branches are next.** That row measures a restart more than the cores. For its first 23 s, rounds waited for one branch of twice the mean traffic on a policed link of 339 Kb/s, and the queue stood behind them.
Its rush still refused 34. In its last 40 s the median was 1.6 s and the worst 6.6, with one refusal. A sixth of its rounds waited for the host that had lost 35%. So eight cores are not shown to be enough, nor to be too few.

**3. Failing branches are waited for.** In `full-faults`, 288 of 449 rounds over the whole fleet ended on one of four slowed or flapping branches.

**4. Healthy branches are left out.** That row took in 99.6% of them, against a target of 99.9%, and 24 answers lacked three or more. The table counts those as answered.

- Eleven of those had queued for 42 to 50 s, which left their rounds a few seconds each. Three lacked over 2,200 branches.
- Four branches that never had a fault were `late` in 19 to 28 answers each. By when the questions were due, that seemed to last a minute. By when their jobs started, it lasted 4 to 17 s, and one dashboard's poll is most of each count.
  All four have 256 Kb/s or less upwards, and each spell began within 15 s of the start of a job for 200 or 1,000 items. An answer that is incomplete anyway does not wait for the last few.
  So a short backlog on their links would explain it. The record has no link's queue, so that is an inference.

## Why the simulation said 3.15 s

[640](../decisions/scheduling/640-one-headway.md#where-it-stands) simulated 2,400 branches of 10,000 counters. We know of these differences, and have not measured any alone.

| | There | Here |
| --- | --- | --- |
| questions a second | 5.5, after a minute's rest | 7.4 |
| reports | of small branches | of full-size ones. A real answer cost 150 ms at 25,000 counters, in an earlier build |
| two cores | all of both | about 1.5 |
| the collector, the lock and saving | not modelled | 30% |
| windows | hold the loaded day | hold their own minutes |
| a branch | has a core | has a third of one |

## Rows certain

In `full-faults` 12 branches were dead from its start, and 12 more were failing at any time. None had been away for over three minutes, so every row was bounded.

| Small questions | `full-faults` | `full-crash` | Aim |
| --- | --- | --- | --- |
| all time | 86.9% of the rows of 489 answers | 82.3% of 398 | 93% |
| `last=5m` | 98.9% of 251 | 81.3% of 207 | 90% |
| `last=15m` | 98.4% of 182 | 85.0% of 148 | 90% |
| `last=1h` | none of 1 | none of 2 | 90% |

Nearly all with a window were panels, which have fresh reports of their own. [691](../decisions/proof/691-why-rows-are-in-doubt.md) has lower figures for other questions, and the cause.

## Next

A familiar panel costs a whole read of each branch's report, and a new sum, for a difference of 350 bytes. That is the first thing to cut. One machine can measure it, given stand-ins with full-size reports, so no hosts are needed until an answer costs well under 100 ms.
