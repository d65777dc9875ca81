# A rehearsal at full size, and why the big run waited

We rehearsed the rows `full` and `full-faults` at `efd74c9` on 51 hosts: 144 branches of 5M counters and 3,000 updates/s, two coordinators and etcd, seed 63, `--length 0.875`. One host lost power for 15 s.
All 1,660 answers were right, and no acknowledged batch was lost. The waits were far worse than those of one coordinator with small branches.

| 400 operators, spread over both coordinators | Asked | Refused | Familiar small: median, worst | First-time small: median, worst |
| --- | --- | --- | --- | --- |
| all up, with a rush | 1,012 | 10 | 0.65, 7.7 s; in the rush 13 s | 1.4, 6.5 s; in the rush 16 s |
| 1% failing, a region slowed, a coordinator killed | 806 | **148** | 1.5, **39 s** | 15, **51 s** |

## Three suspects

| Suspect | Test | Verdict |
| --- | --- | --- |
| The branches' size | 60 simulated branches of 5M counters, one coordinator, 40 operators, seed 62 | No. All exact; the worst familiar small wait was 0.75 s, and the worst first-time small one 2.4 s. |
| The second coordinator | 300 simulated branches, 400 operators and rushes, seed 63 | Yes. The worst familiar small wait is 1.3 s with one coordinator and 17 s with two. Each has half of the share, and each learns every view. [Journal 240](../link/240-the-share-follows-the-questions.md) mends that. |
| The lab's way of loading | the rounds of every slow question | Yes, for the second row. |

The lab loads a day's counts in about two minutes, and this load straddled a five-minute step. Fourteen seconds into the second row, `last=5m` moved on to a window that held a different part of the load at each branch.
That is very hard traffic. Five panels needed 25 to 30 KB each from links that gave their coordinator 4 KB a second, and were polled every 10 s. Most refusals followed from that.
Real counters do not arrive so, but a bulk import would. A run at full size should begin loading just after a step.

## A rule that did not pay

Those panels were familiar, and so urgent, however large their rounds. We tried making a light job ordinary once a round costs over 2 s (`6833749`).

| 200 simulated branches, 100 operators, 6 minutes | Refused or incomplete: without, with | Familiar small, worst | First-time small, worst |
| --- | --- | --- | --- |
| `compound`, seed 71 | 2, 2 | 1.7, 1.5 s | 4.8, 3.5 s |
| `compound`, seed 72 | 8, 8 | 1.3, 1.3 s | 4.3, 4.3 s |
| `scattered`, seed 73 | 6, **12** | 5.5, 2.2 s | 7.8, 2.4 s |

It shortens some waits and loses more questions. A lost question is an infinite wait, so it was removed.
