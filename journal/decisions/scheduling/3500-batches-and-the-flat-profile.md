# 3500. Batches, less garbage, and why an answer still takes twice its target

## The problem

An answer at 2,400 branches takes 160 to 175 ms of the coordinator's cores, and the target is 80. [3301](3301-fewer-calls-and-other-cuts.md) left the hard parts untried. The target is still not met: the steps here gain 4%.

## Where the time goes

This is the benchmark's rush on 2,400 stand-ins, seed 770113. The two builds ran side by side, each on half of a quiet host, once. The machines count no instructions, so the measure is processor time for each read, from `process_cpu_seconds_total` and `treetop_reads_total`.

| ms an answer | `3b596eb6` | With the steps below |
| --- | --- | --- |
| the kernel: sending; receiving | 21.4; 5.0 | 20.6; 5.3 |
| the link: packets in; starting calls; alarms | 16.5; 7.0; 2.6 | 15.2; 6.7; 3.1 |
| shorthand: requests; replies | 6.8; 15.2 | 6.5; 12.5 |
| marks and standings | 13.9 | 12.0 |
| applying differences; the rest of a reply | 19.7; 9.6 | 20.5; 7.8 |
| plans; sums and peaks; surveys | 9.2; 8.4; 7.0 | 9.5; 8.9; 7.0 |
| the scheduler and the engine's queues, with their prefetches | 15.8 | 16.2 |
| Go's scheduler; the collector | 6.8; 6.7 | 6.4; 5.3 |
| saving; handshakes; HTTP | 6.6; 4.6; 2.8 | 7.3; 3.8; 2.7 |
| **all, by the process's own count** | **175** | **168** |
| µs a read, upkeep and the start included | 84.5 | 81.0 |
| objects a read | 35.6 | 31.5 |

A read in the rush's own 15 s took 70 and 68 µs, and left 11 KB of garbage with both. No function of ours has over 2.2% by itself, but for prefetching, which has 4.
Real branches on real hosts gave much the same profile, and 7% more for the mirror. Their kernel took 6.6% to send, where loopback takes 6 to 12.

We had guessed that most of the time was cold caches, which batches could cure. But shorthand in a warm benchmark takes 8 to 11 µs a call, and 17 in the rush. So even with no miss at all, that part would fall by less than half.

## What was done

| Step | Gain |
| --- | --- |
| **Batches.** Replies gather for as long as packets do. Sixteen go through each step together, and each prefetches for the next. The scheduler's timer goes off at most every 2 ms, and whoever advances it starts a few calls itself | 129 to 118 µs a read, side by side at 1,200 stand-ins on a starved host |
| **Less garbage.** A call's basis and request are reused, and a call of one read is one object in the scheduler | 4 objects fewer for each read, of 36; its time was not measured alone |
| The heads are gathered in lanes, and a view counts its slabs by runs | not measured alone; 4% of the lock by the profile |

Together they gave the 4% above, which is one pair, and within the noise between runs. The batches cost a reply 2 ms on average. The steps stay since they are small, and we stopped there since they gain under a tenth.

## What was not built

Each figure is all that the step touches, from the profile. None was built, so none has a measured gain.

| Step | Touches | Why not |
| --- | --- | --- |
| flat rows | 3%: unpacking and packing values. The rest of a difference is its pairs, digests and ceilings | Eight bytes for each value would at least double their memory, which real fleets already fill |
| one ask for a round | 5%, and 5% of the garbage | Each request is coded against its own connection's templates, and has its own base and threshold |
| no garbage at all | 12%: allocation, sweeping and marking | A report, its reply and its record outlive the call, and plans, views, the mirror and saves all hold them. Each would need a count of its holders |
| progress as a list | 4% | Marks are stored, and shared with the branch |
| batched system calls, cheap timers | | They are batched already, and a call has no timer. Copies to one branch leave apart on purpose, so they cannot share a segment |

All of them together, if they then cost nothing, would leave 130 ms. The other lever is fewer calls, which costs waits (3301).

## The lock at 9,600 branches

In the rush it was held for 71 and 73% of the time, before and after, while the coordinator took 7 of its 10 cores. Of 8 s of work under it in 15 s, replies took 3.1, sending 1.9, making plans 0.9, taking them 0.6 and starting rounds 0.5. That is 6.4 µs a read.
A lock for each range of branches was not built. It means dividing a round's counters, the memory's and the port's order, which is most of the scheduler. It is the next step for 10,000 branches, once [the lab can judge it](../lab/3501-a-lab-for-9600-stand-ins.md).

On real hosts, in the rush after a coordinator's kill, the lock was held for 9.3 s of 15, of which 3.1 were on a processor. We did not find why. The collector marked for about 3 s, and those hosts' neighbours took their cores.
