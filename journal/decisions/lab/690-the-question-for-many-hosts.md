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
