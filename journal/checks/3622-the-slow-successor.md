# 3622. The slow successor was short of processors

On [the whole fleet](3401-where-the-time-goes-on-the-whole-fleet.md) a successor's familiar small questions had a median of 3.4 s, while it seemed to leave cores idle. **Its host's neighbours had taken them.**

| In the 15 s after the kill, or before it | The first coordinator's host | The successor's |
| --- | --- | --- |
| taken by neighbours, of all 8 cores | 0.2% | 33 to 43% |
| of the time for which a core wanted to run | under 1% | about 43% |

So its four cores could give about 2.3, and it used 2.29. The 1.7 was a mean with the calm 15 s that followed. A thread whose core is taken keeps the lock, which is why that was held for 9 s and computed for 3.

**The same kill on another host.** 2,400 stand-ins, seed 990622, the kill 7 s into a rush, and `--memory=5500`, which the successor filled. One run, in which the emulator was 8 ms late at the p99:

    treetop lab bench --stand-ins 48 --shape mixed,appeal=1.2 --cores 4 --coordinators 2 … load,operators=400,analysts=40,rushes=24h,rush-at=80s,for=110s,kill-coordinator=87s

The p99 was 4.08 s and the worst 4.86, with none refused or wrong. Familiar small questions of the rush had a median of 1.4 s. The successor used 3.5 cores for 15 s, with its lock held for 9 s, so it has no cores to spare for a neighbour.

| Wrong guess | What the profile has, of 34 s |
| --- | --- |
| The collector's assists under the lock | 0.1 s |
| Page faults after memory was given back | 5 MB had been given back at the kill |
| Rebuilding catalogues, or unpacking bases | plans take 1.5 s more than in the first coordinator's busiest 15 s |

We did not test the threads of lowered priority, which had 3.7 s, or the election in etcd.

**What is left.** The collector ran three times in those 15 s, near the limit on memory, and took 4.3 s more than in the first coordinator's rush: an eighth of all.
With heavy dashboards the mirror sent 18 MB a job, and 1 Gb/s. That cost the standby a core, and a collection every 15 s, of which one was under way at the kill. Sending only the ceilings that have changed would cut that. We did not build it.
