# 5201. The whole fleet with quick first reads

[5200](../decisions/lab/5200-the-question-for-many-hosts-a-fifth-time.md) has the questions. **The p99 is 3.3 s with all up, 3.4 s with 1% away and 4.3 s through a coordinator's death, with none refused. All three targets are missed.**

    treetop lab targets --hosts 104 … --settle 20s --coordinator-arg=--port-pps=100000 --seed 898066 full full-faults full-crash

Two sets of hosts took 661 core-hours. Two of the first set were not ready in time, so it had 2,352 branches. The second had all 2,400.

| Hosts | Build | Row | Asked | Refused | Median | p99 | Over 2.5 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| first | `f5d60576` | `full` | 1,569 | 0 | 1.30 | 5.34 | 119 |
| | | `full-faults` | 1,284 | 0 | 1.36 | 5.93 | 183 |
| | | `full-crash` | 1,041 | 0 | 1.81 | 5.03 | 287 |
| | | `full-upgrade` | 945 | 25 | 2.53 | ∞; 18.1 of the rest | 475 |
| second | `b8854f50` | `full` | 1,569 | 0 | 1.17 | **3.34** | 81 |
| | | `full-faults` | 1,284 | 0 | 1.19 | **3.36** | 55 |
| | | `full-crash` | 1,041 | 0 | 1.50 | **4.28** | 147 |
| | `935504bb`, before this work | `full` | 1,569 | 0 | 1.27 | 3.57 | 91 |

Between the two builds lies [5401](../decisions/scheduling/5401-a-limit-only-for-full-cores.md), which was made from the first run's figures, so the seed is no longer blind. The second hosts were quieter too: the active coordinator's lost 2.3% to neighbours, against 5.1. So 5401's gain alone is not known.
**With all up the gain is small: 3.34 s against 3.57, in one run each.** First panels fell from a median of 3.1 s to 2.2, but familiar questions in a rush now queue for longer, and took their place in the tail. The old build did not run the other rows; on another seed an older one had 15.6 s through the kill.

None of the first run's 4,814 answers was wrong, nor of the second's 3,894, and no acknowledged batch was lost. The run of `935504bb` was not checked.

## Where the time went in the second run's `full`

| Seconds | A typical question | Until 90% of the branches | The slowest 1% | Until 90% |
| --- | --- | --- | --- | --- |
| waiting: the queue | 0.10 | 0.10 | **1.26** | 1.26 |
| waiting: the port, or to share a call | 0.15 | 0.11 | 0.58 | 0.58 |
| round trips | 0.54 | 0.52 | 0.67 | 0.60 |
| a lost packet's repair | 0 | 0 | 0.26 | 0 |
| sending | 0.19 | 0.08 | 0.55 | 0.24 |
| the branch: computing, or waiting for a core | 0.10 | 0.04 | 0.02 | 0.02 |
| the coordinator: plans, cores and the proof | 0.09 | 0.11 | 0.29 | 0.31 |
| **all** | **1.16** | **0.96** | **3.62** | **3.02** |
| **the limit** | 0.6 | | 1.2 | |

The limit is the slowest round trip, twice where a winner cannot be foreseen. Half, 90% and all of the branches had answered a typical round after 0.64, 0.78 and 0.98 s, and the slowest's first after 0.69, 1.14 and 1.57.
The branches' hosts computed for 16% of the time, waited for disks for 0.2%, lost 1% to neighbours and were idle for the rest. The active coordinator's host computed for 33%, with its network's own work.

In [3703](3703-the-whole-fleet-on-a-new-seed.md) a branch's computing was 3.10 s of the slowest questions' 4.91. On these hosts `935504bb` had 0.81 of 4.07, with 0.36 in the queue. It is now 0.02.

## What stands in the way

- **With all up or 1% away, the coordinator's cores and port in the seconds when a dashboard's poll meets a rush.** The slowest are mostly familiar questions, which queue for up to 2 s and then wait about 1 s to share a call. In the first run replies then waited 0.6 to 0.9 s for a core.
  An answer takes 201 ms of the cores, so four serve 20 a second, and a rush of 13 a second with a poll of some 35 panels passes that. [4900](../decisions/scheduling/4900-what-a-successor-pays-for.md) found no step that gains a tenth.
  5401 names the next thing to try: reads that wait to share a call count as open, so few rounds start.
- **Through the kill, the queue and failing branches.** The slowest 1% took 4.39 s: 1.59 in the queue, and 1.35 for failing branches after 90% had answered. No question took over 4.8 s.

## What each change gained alone

| Change | Measured by | Before | After |
| --- | --- | --- | --- |
| [An index of words](../decisions/store/4950-an-index-of-words.md) | the analysts' first filters, median | 184 to 210 ms | 23 ms, with the next two |
| [Ready directories](../decisions/store/5000-directories-kept-ready.md) | a first depth of all time; paths | 200; 450 to 900 ms | 1; 1 to 80 ms |
| [Both counters in one scan](../decisions/store/5050-both-counters-in-one-scan.md) | a cold dashboard, on two seeds | 264; 322 ms | 177; 232 ms |
| [Rounds ahead of etcd](../decisions/fleet/4800-rounds-ahead-of-the-read.md) | a write of marks after an election | 387 ms | 14 ms; no gain was shown in a takeover |
| [Less doubt of failing branches](../decisions/scheduling/4850-rounds-that-waited-for-failing-branches.md) | simulated stalls, p99 | 18.8 s | 3.7 s; no gain was shown on real processes |
| [Jobs wait for the cores](../decisions/scheduling/4801-jobs-wait-for-the-cores-once.md) | a simulated takeover, p99 | 14.6 s | 7.8 s; a tenth or less on other seeds |
| [Mirrored bases in a slab](../decisions/scheduling/4900-what-a-successor-pays-for.md) | one collection | 256 ms | 66 ms; no wait got shorter |

The entries have each step. No change was run alone on the fleet.

## Bugs at full size

**`full-upgrade`** killed 490 branches at once, and later restarted both coordinators in a rush. Three more clients asked for reports, histories, traffic, comparisons and paths meanwhile.

- Questions of its first 16 s took up to 21 s. So many silent links count as trouble at the coordinator, and the returning branches were slow at first. A real upgrade stops a branch gently, which this row does not.
- 25 questions were refused, nine of them in the rush, and one answer lacked a healthy branch. In the rush, branches of slow hosts took 3 to 5 s. We did not trace that: their indexes were still being made, we guess.
- None of the three clients' 63 questions failed. Nine exact rankings of one closed window, by key and by path, were the same throughout, and so were five totals of its traffic. We had no other check of those.
- The month's report was incomplete, for the 48 branches that were taken off the roster with a part of their counts.

No node crashed or logged an error.

| Peak memory, MB | Median | 99% | Worst |
| --- | --- | --- | --- |
| branches, first run, resident | 460 | 636 | 942 |
| branches, second run, resident | 443 | 602 | 714 |
| branches, second run, without mapped files | 361 | 395 | 413 |
| coordinators | | | 7,829; 7,507 |

A branch's peak came as it took 15 minutes of traffic at full speed, before any question. [5251](../bugs/store/5251-a-backlog-behind-a-snapshot.md) lies between the two runs. What is over 413 MB is mapped files, which the system can take back. While questions ran, no sample of a branch passed 448 MB.
