# 3404. The whole fleet on twice the hosts

[3400](../decisions/lab/3400-the-question-for-many-hosts.md#a-second-question) has the question. **Twice the hosts did not help much, and the target is still missed.** We had guessed that they would take the branches' own time out of the tail. It was a poor use of 440 core-hours.

One run of `82417bcf`, laid out as in [3401](3401-where-the-time-goes-on-the-whole-fleet.md) but with 12 branches on a host, and no loss of power. Again two hosts that lost 33 and 45% of their time were not ready, so it had 2,376 branches.

| Row | Asked | Refused | Lacking | Median | p99 | Over 2.5 s | In 3401: p99; over 2.5 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `full` | 1,807 | 0 | 0 | 1.51 | **8.8** | 325 | 11.3; 448 |
| that, without its first 15 s | 1,720 | 0 | 0 | 1.48 | **4.3** | | 6.2 |
| that, and outside the two rushes | 1,020 | 0 | 0 | 1.37 | 2.2 | | |
| `full-crash` | 1,229 | **1** | 0 | 1.77 | **12.1** | 340 | 11.8; 494 |

The build and the hosts both changed, so neither's gain is known alone. No link carried over 37% of its rate.

None of the 3,035 answers was wrong, and all 4,677,656 acknowledged batches were kept.

## Where the time went in `full`

| Seconds | A typical question | Until 90% of the branches | The slowest 1% | Until 90% |
| --- | --- | --- | --- | --- |
| waiting: the queue | 0.12 | 0.12 | 0.87 | 0.87 |
| waiting: the port, a shared call, or a branch's first reply | 0.09 | 0.14 | 0.60 | 0.14 |
| waiting: round trips, repairs and the share | 0.58 | 0.50 | 0.41 | 0.51 |
| sending | 0.22 | 0.14 | 0.36 | 0.57 |
| the branch: computing, on disk, or waiting for a core | 0.35 | 0.08 | 5.69 | 1.36 |
| computing, or waiting for a core: the coordinator | 0.16 | 0.21 | 1.52 | 1.51 |
| **all** | **1.51** | **1.19** | **9.44** | **4.97** |

The limits are those of 3401: 0.6 and 3.6 s. Half, 90% and all of the branches had answered a typical round after 0.75, 0.92 and 1.25 s, and the slowest after 1.48, 2.54 and 6.68.
The branches' hosts computed for 15% of the time, and lost 7% to neighbours. Thirty-five of the 200 lost over a tenth.

## What stands in the way

1. **A cold dashboard sets the p99.** Its 39 first panels all wait for the slowest branch of 2,400. In 17 of the 19 slowest questions that was one branch, whose host waited for its disk for 48% of that time. Without it, two others on hosts that lost 29 and 44% took 3 to 5 s. More hosts give more such hosts. A real shop's cheap disk may be no better.
   Each first panel of a window reads its baseline anew. One pass for all the panels of a window is the next thing to try.
2. **Those panels now all start at once, and wait up to 2.4 s for their plans and verdicts.** In 3401 they queued for longer, but took 0.3 s of that.
3. **A rush fills the coordinator's four cores.** In the second it used 2.6 over 15 s, its lock was held for 56% of the time, and its host lost 17%. Familiar small questions then have a median of 2.1 s, where stand-ins give 1.0.
4. **A successor needs more cores than these hosts left it.** Its host lost 28% after the kill, and the first coordinator's 23% just before.
5. **The standby took the active one for gone eight times in four minutes,** for 0.05 to 0.55 s. Once a question came just then, and the roles changed at the start of the first rush, whose questions queued for up to 2.5 s. Either the host or the mirror's traffic had held up the beats for 0.3 s; we do not know which.

A branch is not given up in an answer that could be exact, so on these hosts the all-up figure is the worst host's. Another run of this kind will say little. The coordinator's work (3, 4) and the beats (5) can be studied on one machine, with seed 990622 and two coordinators.
