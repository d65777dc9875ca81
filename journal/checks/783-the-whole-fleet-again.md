# 783. The whole fleet again

[782](../decisions/lab/782-the-questions-for-many-hosts-again.md) has the questions. **The target is still missed.** With light dashboards the median wait between rushes is 0.8 s, but a rush brings waits of half a minute and refusals, on eight cores as on two.
No answer was wrong, and nothing acknowledged was lost.

Both runs are laid out as in [692](692-the-whole-fleet.md). They took 201 and 344 core-hours. Of those, 49 were idle, between choosing the hosts and starting the run.

Waits are in seconds. A refusal is infinite. So is an answer that *lacks* over 0.1% of the healthy branches, or any while all are up.

## The final build

`81d624b2` had all 2,400 branches, of 5.04M counters and 3,000 updates/s. We kept the 104 of 112 hosts that did the most in 20 s of load, and gave the coordinators two from the best fifth.
The median host lost 1.8% of its time to its neighbours, and the worst 11%. The first coordinator's lost 8%, and up to 42% for 20 s.

    treetop lab targets --hosts 104 … --seed 783217 full full-faults full-crash full-restart full-cores

**This seed's dashboards are light:** 56 panels in `full`, where 692 had 792. It was chosen blind. So these rows cannot be held against 692's.

| Row | Asked | Refused | Lacking | Median | p99 of the rest | Familiar small, median; in a rush | Coordinator: cores; GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `full`: all up, from cold, two rushes | 1,089 | 25 | 0 | 2.1 | 29 | 0.81; 3.6 | 0.67; 3.7 |
| `full-faults`: 1% away, two rushes | 936 | 4 | 55 | 2.5 | 13 | 1.14; 3.5 | 0.88; 3.9 |
| `full-crash` | 732 | 36 | 20 | 2.8 | 18 | 1.56; 6.3 around the kill | 0.75; 3.8 |
| `full-restart`: 8 cores, no rush | 150 | 0 | 0 | 0.84 | 3.7 | 0.79 | 0.77; 3.6 |
| `full-cores`: 8 cores, one rush | 547 | 38 | 0 | 1.3 | 21 | 0.86; 1.9 | 0.96; 3.8 |

The 449 questions of `full` that were not in a rush or the 30 s after one had a median of 0.82 and a p99 of 2.9.

In `full-crash` 1% were failing, and a region was cut off for a minute. Three hosts with 72 branches lost power for 15 s; 33 of those had their data on the disk that drops unsynced writes. In a rush the first coordinator and etcd's leader were killed.
`full-restart` began once all branches were connected again, which took 34 s.

| Other targets | Measured | Aim |
| --- | --- | --- |
| healthy branches in an answer, with 1% away | 99.98%, but 55 answers were below the aim | 99.9% |
| small questions' rows certain, for all time | 76% of 726 answers | 93% |
| the same with `last=5m`; `last=15m` | 24% of 12; 15% of 25 | 90% |
| the most of any link over 20 s | **54%**, in two rows | 50% |

No branch had been away for over three minutes. A run cannot age one by days; [691](../decisions/proof/691-why-rows-are-in-doubt.md#a-day-and-a-week) simulates that.

## An earlier build, with heavy dashboards

`169161f5` ran on 692's seed. Six starved hosts never loaded, so it had 2,258 branches. Fourteen more lost over 10% of their time, and four over 40% for a while.

| Row | Asked | Refused (in 692) | Lacking | Median (in 692) | p99 of the rest | An answer, ms | Coordinator: cores; GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `full` | 1,843 | 33 (204) | 252 | 4.6 (6.5) | 21 | 158, from 220 | 1.19; 3.7 |
| `full-faults` | 1,244 | 66 (190) | 84 | 3.6 (9.6) | 20 | 190 | 1.22; 3.8 |

The collector took 15% and 24%, and reading reports 16% and 13%. The final build has not run on this seed.

We first blamed the starved hosts for the lacking answers. But most of those branches were on quiet hosts, with 128 to 690 Kb/s upwards, and each was `late` for about 10 s in the wake of a rush. The final build left none out while all were up.

## The check

The earlier run kept all 4,468,076 acknowledged batches, and all its 2,988 answers were right.

The final run kept all 5,783,392: no branch asked for one again, and each took a later one after the last answer. All its 3,351 answers were checked in full, unlisted keys included, and none was wrong.

## Why it is slow

**1. A rush fills the slow links.** Its 15 s of questions fetched 136 to 182 KB of messages from a mean branch, and half of 128 Kb/s carries 120 KB in that time. Large questions were a tenth of the jobs, but two fifths of the bytes up and half or more of those down.
On eight cores, rounds of 14 to 21 s ended on two policed links of 128 Kb/s upwards, while the coordinator never used over 1.7 cores for 15 s. Small first-time questions waited behind them, for 15 s to fetch a kilobyte.

**2. A familiar large question is not always cheap.** Ten in those three rushes took 10 to 25 KB a branch, which is what a first-time one takes. Some started at once, without queueing. We did not find why their differences were so long.

**3. The worst rush is not fully explained.** The second of `full` had all 25 refusals, and some of its longest rounds ended on links of 370 to 630 Kb/s. The coordinator's host lost 21 to 42% just then. The first rush, on a quiet host, refused none and had waits of up to 27 s.

**4. With 1% away, healthy branches are still left out in a rush's wake,** since an answer that is incomplete anyway does not wait for them.

## The link over its share

It is shaped, with 208 Kb/s down, 128 up and a bucket of 11 KB, and has 208 in the roster. It was the busiest in four rows of five, and reached 53.8% before the coordinators' restart and 53.4% after.
Simulated, such a link reaches 45% with this build and with `410c2c12`. A remembered rate of about 153 Kb/s, from one bad test on a busy host, would explain it. We did not keep its log, so that is an inference.

## Next

Keep a rush's large questions from filling the links ahead of small ones, and find the cause of the long differences. The simulation can try both, given full-size branches and these links.
