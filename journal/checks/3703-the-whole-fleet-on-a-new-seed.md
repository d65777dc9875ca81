# 3703. The whole fleet on a new seed

[3700](../decisions/lab/3700-the-last-question-for-many-hosts.md) has the questions. **With all up the p99 is 4.1 s, and the target is still missed. A takeover in a rush is far from its target.**

    treetop lab targets --hosts 104 … --coordinator-arg=--port-pps=100000 --seed 346482 full full-faults full-crash full-restart full-cores

Two runs on the same hosts took 454 core-hours. Each host had 24 branches of 5.05M counters and 3,000 updates/s. One host was not ready in time for the first, and two for the second, so they had 2,376 and 2,352 branches.
The first ran `05465ad3`, and was stopped after one row, since [all its questions were being forwarded](../bugs/fleet/3702-upkeep-chose-the-active-one.md). The second ran `2737c125`. That has only half of the fix, but the logs show that the coordinator which was asked was the active one in every row, until it was killed.

| Row | Asked | Refused | Median | p99 | Over 2.5 s | Worst |
| --- | --- | --- | --- | --- | --- | --- |
| `full`, forwarded | 1,530 | 0 | 1.40 | **4.69** | 266 | 6.7 |
| `full` | 1,530 | 0 | 1.16 | **4.07** | 106 | 6.5 |
| that, without its first 15 s | 1,467 | 0 | | **3.38** | | |
| `full-faults`: 1% away | 1,080 | 0 | 1.33 | **3.34** | 65 | 4.7 |
| `full-crash` | 1,063 | **2** | 1.67 | **15.6** | 341 | 23.5 |
| `full-restart`: two cores, no rush | 269 | 0 | 1.64 | 4.30 | 40 | |
| `full-cores`: two cores, one rush | 790 | **19** | 2.72 | **∞**; 17.0 of the rest | 417 | 26.8 |

No link carried over 43% of its rate. An answer took 180 ms of the coordinator's cores in `full`. With 1% away, 82% of small questions' rows were certain for all time.

**None of the second run's 4,711 answers was wrong, and all 5,596,501 acknowledged batches were kept.** No host lost power this time. The first run's answers were not checked.

**This is no comparison with [3404](3404-the-whole-fleet-on-twice-the-hosts.md)'s 8.8 s.** The build differs, but the dashboards are lighter too, and the hosts were quieter: they lost about 3% to neighbours, where those lost 7%.

## Where the time went in `full`

| Seconds | A typical question | Until 90% of the branches | The slowest 1% | Until 90% |
| --- | --- | --- | --- | --- |
| waiting: the queue | 0.12 | 0.12 | 0.09 | 0.09 |
| waiting: the port, or a branch's first reply | 0.12 | 0.10 | 0.49 | 0.14 |
| round trips | 0.55 | 0.52 | 0.79 | 0.77 |
| sending | 0.11 | 0.04 | 0.24 | 0.30 |
| the branch: computing, or waiting for a core | 0.19 | 0.07 | **3.10** | 0.66 |
| the coordinator: plans, cores and the proof | 0.06 | 0.07 | 0.20 | 0.21 |
| **all** | **1.15** | **0.91** | **4.91** | **2.17** |
| **the limit** | 0.6 | | 1.2 | |

- **One host set the p99.** Of the 24 rounds of the slowest questions, at least 14 were ended by three branches of one host, which lost 27% of its time to neighbours. Its 24 branches all compute at once, on 8 cores.
- Those questions are the first panels, and first filters and groups. Without these 49 the p99 is 3.07.
- Forwarding cost a familiar small question in a rush 0.67 s at the median: 1.82 against 1.15. The coordinators changed hosts too, and the first run's lost more time.

## The takeover

Familiar small questions after the kill had a median of 4.5 s. The slowest queued for 6.5 s, and then waited 4 s for their plans. The successor's host lost under 6% of its time, and the successor took 2.2 of its 4 cores on average. [3910](../decisions/proof/3910-peaks-beside-missing-branches.md) looks closer.
So [3622](3622-the-slow-successor.md) was wrong to put the slow successor down to its host alone.
