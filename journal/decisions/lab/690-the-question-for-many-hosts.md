# 690. The question for many hosts

Written before any host was borrowed.

## The question

**With 2,400 branches of 5M counters and 3,000 updates/s each, and coordinators of two cores, is the p99 wait at most 2.5 s with none refused?
And is every answer right, and every acknowledged batch kept, through 1% failing, a region's absence, a loss of power, and the death of a coordinator and etcd's leader in a rush?**

One machine of 32 cores can have the number of branches or their size, and not both:

| On one machine | Shows | Cannot show |
| --- | --- | --- |
| 80 full-size branches | the links' bytes, and the branches' reads | the coordinator's limit: it takes a third of a core |
| 2,400 of 30,000 counters, in 50 GB | where the coordinator's time and memory go | reports of full size; waits, since a question wakes 2,400 processes on the same cores |
| the simulation | either of those, repeatably | both: that needs over 120 GB. It has no collector and no locks |
| `kill -9` | a crash | a loss of unsynced writes |

The whole fleet needs about 800 GB of memory and 1.1 TB of disk.

A rehearsal on four hosts has a smaller question: how many full-size branches can share a host before its processors set the waits, and does one host's network carry a coordinator's packets for 2,400?

## What the lab lacked

| Need | Chosen | Instead of |
| --- | --- | --- |
| a coordinator of two cores | `--cores` sets both its affinity and `GOMAXPROCS` | `GOMAXPROCS` alone, which leaves out threads in system calls; a host of two cores, whose tunnel would take part of them |
| one phase on eight | the coordinators start again before it | widening the affinity: the scheduler reads its number of cores once |
| etcd's leader killed | three members. Each host asks its own whether it leads, at one instant | killing the only member, which is an outage and no election |
| kills at a peak | `rush-at` | finding a seed with a rush at the right time |
| windows that hold live traffic | `--backdate` sends the load as old lines of a log | timing the load to fit one five-minute step ([202](202-a-rehearsal-at-full-size.md)), which a slow host would spoil |
| finding causes afterwards | `--profiles`. Each question's rounds were in the record already | a second run |

## The rehearsal

Four hosts of 8 cores and 32 GB, for 10 core-hours. The build was `61dc4801` merged with `44bc5d29`, and every run had `--length 0.5`, so rushes came twice as often as in the target. These are single runs.

| The row `full` | Branches on a host | Loading, s | Hosts busy | Refused | Median, s | p99 of the rest, s |
| --- | --- | --- | --- | --- | --- | --- |
| 2,400 × 25,000; seed 690010 | 800 | 29 | 50 to 95% | 100 of 986 | 5.1 | 23.6 |
| 100 × 5M; seed 690011 | 50 | 197, 254 | over 90% for a minute at a time | 11 of 823 | 1.09 | 13.9 |
| 66 × 5M; the same seed | 22 | 82 to 97 | mostly under 50% | 2 of 823 | 0.71 | 7.6 |

- **Fifty full-size branches fit a host's memory and disk, but not its cores.** Each took 350 MB, 480 MB of disk and a tenth of a core. In `full-crash` that fleet refused 236 of 546 questions while its coordinator took 0.3 of a core. So the whole fleet needs about 100 hosts, and three branches to a core will still make their reads look slow.
- With 800 small branches on a host, eight cores for the coordinator were little better than two. Small branches on few hosts cannot stand in for the fleet.
- One host lost power with 12 branches on the disk that loses unsynced writes. All 76,455 acknowledged batches were kept, and none of 1,122 answers was wrong. Nor was any of the third run's 821. The first run's were not checked.
- **We had guessed that backdating was enough.** But `last=15m` then held a minute or two of traffic, and a familiar panel's differences took 5 to 23 KB. `--prelude` loads a quarter of an hour of live traffic first.
- Outlines are fetched from a stretch of the roster at a time, and a host had such a stretch. Branches are now dealt to hosts in turn. We did not measure either change alone.
