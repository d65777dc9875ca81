# 780. Stand-ins with full-size reports

## The problem

[The whole fleet](../../checks/692-the-whole-fleet.md) cost its coordinator 220 ms an answer, and took 271 core-hours to say so. The stand-ins of [630](../scheduling/630-what-a-reply-costs.md) had 50,000 keys, no windows, no `also` and no filters. Yet panels with windows are nearly half of the questions.

A rush is 48,000 reads a second. Six cores have 125 µs for each, packets included, and the simulation's branch takes about 600 µs for one. So reads must be shared.

## The design

`lab bench --stand-ins N` runs the simulation's branches on the real clock and link, under the benchmark's own questions, faults and oracle. Branch *i* has the counts of model *i* mod N, and equal reads of one model are worked out once.

| Step, with 2,400 branches and seed 690100 | Reads worked out | Result |
| --- | --- | --- |
| 48 models of 5M keys; replies shared if the reads are equal | 60% | The stand-ins starved. A third of their time went to replaying windows, and a sixth to outlines. |
| 16 models of 1M; windows made at the start; a limit on ceilings is ignored unless it binds | 23% | 93 of 245 refused |
| limits on leaders are rounded down | 11%, or 15% with a rush | none of 277 refused; the lab takes 3.6 cores |
| lookups of names are shared, and an outline serves 32 snapshots | not counted | the lab takes 2.6 cores |

We had guessed that branches with equal counts are asked the same. They are not: limits and thresholds follow each link's rate, and so each model has about twenty lines of bases.

A million keys at 2,100 updates/s have the head of five million at 3,000. With 16 models, a branch's own keys are at 150 branches, and would crowd the top. `appeal=1.4` gives the chain's keys back their share of it.

## Against the real fleet

| `410c2c12`, and `e7ab563a` on the real fleet | Stand-ins, 90 s with a rush | Real, 4 minutes |
| --- | --- | --- |
| an answer, ms | 176 (236 in 50 s without a rush) | 220 |
| a familiar panel's messages, bytes | 242, without a rush | 352 |
| applying differences, % | 14 | 19 |
| planning; finding peaks | 10; 4 | 9; 9 |
| starting and accepting calls | 15 | 13 |
| under the lock | 13 | 11 |
| the collector's workers | 6 | 11 |

Peaks and surveys are too cheap, since the fleet has 150 times fewer distinct items of branches' own. Waits mean little while the host is busy: it took up to 28% of these cores.

## What lost

- **2,400 different heads of 100,000 keys.** We reckoned over nine cores between rushes, and narrow prefixes would have had short reports. It was not built.
