# A branch with 100 million keys, under a limit of 600 MB

`BenchmarkLongTail`: keys of 100 bytes of which 64 are random, four counters, Zipf 0.9, 3,000 updates a second, two threads. Nearly a third of the updates are for keys that are not in memory.
The branch's process was in a memory cgroup of 600,000,000 bytes, which includes the page cache, and at nice −10. **The 32 cores had a load of 80 to 290 from other work,** so every time is pessimistic and no two runs compare well.

## The bulk load did not reach 100 million

Over HTTP, from four senders with batches of 10,000, it was stopped at 53 million keys after 21 minutes, for want of time. The kernel did not kill it. Its resident peak, with mapped files, was 622 MB, so there was little slack.

**7.6% of the requests took over 1 s, 24 of 5,705 over 6 s, and 549 got 429.** That misses the target. The branch used 1.3 cores, and waited for a core half as long as it ran. We do not know what a quiet machine gives.
Batches are slowed by up to 0.6 s each while a move or a checkpoint is behind, and held only when a checkpoint is twice as far behind. The likely cause of the long waits is that hold.
Since then a bulk load rewrites key files half as often and merges 8 runs, not 12 to 16. Neither gain was measured: the next run met a load of 545.

## At 100 million

So the folder was made another way: 4.5 million keys over HTTP, and ten runs of 98 million written by the tail's own code in another process. The branch then ran on it for four runs, and made a move and merges of its own. After each, and after a kill, 11 answers were checked by brute force. All were right.

| | 5 million keys | 100 million |
| --- | --- | --- |
| resident memory, at most | 364 MB, in the bulk load | 411 MB; 498 during a move |
| disk | 0.6 GB | 8.6 GB; 10.0 at most |
| ready after a kill | 1.1 s | 1.2 to 2.1 s |
| slowest acknowledgement | 52 ms; 1.1 s in the bulk load | 75 ms at a load of 80; 1.1 s at 210 |
| familiar, k = 100 | 4 to 20 ms | 6 to 43 ms; up to 340 at a load over 200 |
| familiar, k = 1,000 | 23 to 31 ms | 52 to 114 ms |
| first: a prefix with all keys, with a fifth, with 20,000 | none; 0.25; 0.09 s | 2.0; 0.5; 0.2 s |
| first: 5 groups, 5,000 groups | 0.8; 1.1 s | 1.2; 2.7 s |
| first: a filter whose winners are in memory | 0.8 to 1.0 s | 1.2 to 1.6 s |
| first: a filter whose winners are in the tail | 0.9 s | 14.6 s |

The questions' times are from the last run, at a load of about 80. Familiar questions take about twice as long as at 5 million, which is 10 ms more. Earlier builds were worse, also at higher loads:
5,000 groups took 6.0 s and the last filter 31 s before a pass read four runs at once, and k = 1,000 once took 7.8 s before look-ups kept 32 reads in flight.

The disk has no month of baselines here. Those add 3 GB, as at 5 million keys.

## 35 days, and ten times the rate

`BenchmarkDaysOfNewKeys` is a hundredth of the size in all but time, with a batch every four hours and a retention of 35 days. A tenth as many keys return as are new.

| Day | 26,000 new keys a day: keys, slots, runs, MB | 260,000 a day |
| --- | --- | --- |
| 7 | 182,129; 56,316; 5; 21 | 1,820,612; 89,649; 12; 171 |
| 35 | 910,340; 56,316; 8; 96 | 9,103,461; 93,102; 60; 862 |
| 42 | 953,823; 56,316; 8; 105 | 9,536,893; 93,102; 62; 925 |
| 56 | 974,082; 56,316; 9; 110 | stopped before |

The slots on the right are more only because one batch brings 48,000 keys. Both level off, but for the returning keys, which live longer.

**At ten times the rate** a branch therefore holds 950 million keys in about 90 GB and 60 runs, and writes about 25 GB a day for them. By arithmetic the runs' indexes and marks then take about 300 MB more, so it needs 1 GB.
A first question over all keys would take about 20 s, and a look-up 60 reads. It would be within 5% of the default key limit, and warn. A retention of four days brings it back to the table above.

## Traffic that returns often

A history has a piece for each kept edge at which the key changed, and is stored twice. Keys that come back on most days would take up to 25 bytes more for each day. That was not measured at full size.
