# 3401. Where the time goes on the whole fleet

[3400](../decisions/lab/3400-the-question-for-many-hosts.md) has the question. **The target is missed, but the links are no longer why.** None was refused, where `81d624b2` refused 2%. The slowest questions now wait for branches whose hosts are short of processors.

## The run

One run of `b8aa1cdb`, for 254 core-hours with its rehearsal. Branches of 5.05M counters and 3,000 updates/s ran 24 to a virtual host of 8 cores. Two hosts that lost 19 and 31% of their time to neighbours were not ready in time, so it had 2,352 branches.

    treetop lab targets --hosts 104 … --coordinator-arg=--port-pps=100000 --seed 990622 full full-faults full-crash

The rehearsal found that no coordinator would start, since the lab's etcd has no TLS and the lab did not say so. It also found that a host's network carries 100,000 packets a second each way, with a delay of up to 0.1 s, and drops a third of 160,000. So the coordinators were told that, as the manual says.

| Row | Asked | Refused | Lacking | Median | p99 | Over 2.5 s | [`81d624b2`](783-the-whole-fleet-again.md), with light dashboards: refused; p99 of the rest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `full`: all up, from cold | 1,807 | 0 | 2 | 1.55 | **11.3** | 448 | 25; 29 |
| `full-faults`: 1% away | 1,229 | 0 | 0 | 1.50 | **3.3** | 174 | 4; 13 |
| `full-crash` | 1,260 | 0 | 0 | 2.08 | **11.8** | 494 | 36; 18 |

In `full-crash` three hosts also lost power for 17 s, with 33 of their 72 branches on the disk that drops unsynced writes. No link carried over 47% of its rate, and in `full` the fullest slow link had 120 KB in 20 s.

**None of the 4,296 answers was wrong, and all 5,101,080 acknowledged batches were kept.** Checking took six minutes on one more host, of 32 cores.

## The table

This is `full`. Each part is that of the branch which ended the round.

| Seconds | A typical question | Until 90% of the branches | The slowest 1% | Until 90% |
| --- | --- | --- | --- | --- |
| waiting: the queue, behind jobs that wait for slow branches | 0.11 | 0.11 | 3.41 | 3.41 |
| waiting: the coordinator's port, or to share a call | 0.12 | 0.14 | 0.10 | 0.10 |
| waiting: the link's share | 0.01 | 0 | 0 | 0 |
| waiting: round trips | 0.54 | 0.52 | 0.55 | 0.53 |
| waiting: a lost packet's repair | 0.06 | 0 | 0.12 | 0 |
| sending | 0.20 | 0.09 | 0.96 | 0.37 |
| computing, or waiting for a core: the branch | 0.42 | 0.10 | 6.69 | 0.86 |
| computing: the coordinator | 0.10 | 0.11 | 0.33 | 0.35 |
| **all** | **1.56** | **1.09** | **12.16** | **5.62** |
| **the limit** | **0.6** | | **3.6** | |

| When so many of the branches had answered | Half | 90% | All | The long tail |
| --- | --- | --- | --- | --- |
| a typical question's one round | 0.70 | 0.86 | 1.33 | 0.47 |
| the slowest: the first round | 1.21 | 1.68 | 7.81 | 6.13 |

| Of the hosts' time in `full`, % | Computing | Waiting for the disk | Taken by neighbours | Idle |
| --- | --- | --- | --- | --- |
| the 99 with branches, on average | 19 | 0.5 | 7 | 73 |
| the active coordinator's, with its network's own work | 32 | 0.4 | 9 | 59 |

**The limit** of a typical question is the worst link's round trip. The slowest are nearly all the first poll of two dashboards: 39 panels at once, with 48 KB up from a mean branch. That takes 3 s of the slowest link, and the last panel's round trip is on top. A branch's [own core](../decisions/store/770-familiar-reads-first.md) needs about 1.2 s for them meanwhile. **Those panels are 2% of all questions, so the target needs them to send less.**

**Why the last were last.** In 244 of 375 typical rounds, and 19 of the 23 slowest, it was the branch's own work.

- A branch took over 0.8 s to end 555 rounds. In 497 of those its host was one of the 25 that lost over a tenth of their time to neighbours.
- All 19 of the slowest were on one host, which lost 52% during the first 15 s. After those 15 s the p99 was 6.2.
- Every question wakes a host's 24 branches at once, on 8 cores. A real shop has a machine to itself, so this part belongs to the lab.

## What it showed

1. **A branch's reads cost 3.6 ms a question,** and a branch takes 0.06 of a core. Of its reads, scans are 28%, first filters and groups 21%, finding a new prefix's slots 11%, and catching up with changes 14%. A scan takes about 3 ns a slot. We found nothing there to halve, and changed nothing.
2. **[A successor was slow.](3622-the-slow-successor.md)** After the kill, familiar small questions had a median of 3.4 s, and large first-time ones took up to 23. Its lock was held for 9 s of 15, but on a processor for only 3 ([3500](../decisions/scheduling/3500-batches-and-the-flat-profile.md)). From the kill on, its host lost 33 to 45% of its time to neighbours, which explains that. It was also near its limit of memory, in the middle of a collection.
3. **Familiar panels take 1.7 s,** where a lone familiar question takes 0.9. They come 30 at a time.
4. **A question about one region waits up to 10 s for a failing branch,** since so few can spare none.
5. **The first top 1,000 took 15 s,** probably from a lender that was made while the branches were loading.

We lost the nodes' logs, by a mistake in our script. The profiles, metrics and measured rates were kept.
