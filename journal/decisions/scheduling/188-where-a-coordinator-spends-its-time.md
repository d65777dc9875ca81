# Where a coordinator's time goes, and a dashboard's

## The problem

At 2,400 branches the coordinator took 1.5 to 2.2 cores against a limit of 1.5. A dashboard's panels had a p99 of 4.3 s against 1.5, on links that allow 0.6.
We took both for CPU, and profiled the coordinator and a host of 150 branches on 17 real hosts (`368bc46`, seed 801, `--length 0.4`).

## What the profiles showed

A poll that moves only differences takes about 1.05 s. Of that, 0.17 s is at the coordinator before and after the round. The branches' host is busy for about 0.15 s,
a fifth of it collecting garbage, and the emulator is 3.5 ms late at its p99. So CPU does not explain the p99. **Every poll of over 2 s that we looked into had moved 9 KB or more a branch,** or had queued behind another, on links of 16 KB/s.
Either a window had just stepped, or the views had lost their reports ([189](189-what-views-keep.md)).

The coordinator's profile is flat. A read of one branch costs about 160 µs in all:

| Part | Of its CPU |
| --- | --- |
| decoding and checking replies, and telling the scheduler | 25% |
| receiving packets, and sending them | 13% and 9% |
| planning and proof, a third of it surveys in a fleet's first minutes | 10% |
| starting calls | 8% |
| collecting garbage and sweeping | 10% |
| Go's scheduler and the links' timers | 10% |
| saving views, marks and JSON | 5% |

## Options

| Change | Gain | |
| --- | --- | --- |
| huge pages for the heap, by `madvise` on a block as large as the limit | 0.50 to 0.47 cores, on two fleets of 1,200 side by side | never committed: too little for a trick |
| a receive call that does not ask for the socket's protocol each time | 0.8% by the profile | kept |
| saving reports one at a time; one selection for all of a round's reads | 7% of the allocations by the profile | kept |
| collecting at two thirds of the room that the limit leaves, not at half | a quarter fewer collections once memory is full, by arithmetic | kept |
| a larger least heap for branches | at most 30 ms, and only where 150 share a host | not built |

With the kept ones, and other changes made meanwhile, the same run took 1.38 cores where it had taken 1.43 (`2c135a0`). That is within the difference between hosts.
The cost follows the number of reads, so a rush every minute still takes 1.9 cores (`caa1061`). It was not measured again after [190](190-ten-thousand-branches.md) removed a lock.
