# 3501. A lab for 9,600 stand-ins

## The problem

A rush on 9,600 stand-ins had a p99 of 15 s on a quiet host of 32 cores, where the target is 4. The emulator was 269 ms late at p99, though two thirds of the host were idle. So the run judged the lab, and not the coordinator.

## What was done

- **Stand-ins take turns.** A round woke 9,600 goroutines, and the emulator's relays waited behind them in Go's queue. Now only half as many calls as there are cores are worked on at once. One that waits for its model's reply gives up its turn.
- **They reach their links without the kernel.** A packet took a system call at the stand-in and two at the relay, and now takes one. The model of the link is the same, and lateness is counted as before. With `--tbf` they keep the kernel's sockets.
- **The lab sizes itself by the cores that the coordinators leave it.** It had 64 threads on 22 cores, and each collection used them all for 230 ms.

## The runs

Each is one rush of seed 770113 on a quiet host, with 16 models, 10 cores for the coordinator and a port of 300,000 packets a second. No answer was wrong.

| Build | Emulator's lateness at p99, ms | The lab's cores | Median; p99, s | "The branch", s: typical; slowest 1% |
| --- | --- | --- | --- | --- |
| `3b596eb6` | 269 | | 2.43; 15.45 | |
| with turns | 95 | 10.8 | 2.27; 46 answers lacked a branch | 0.56; 2.5 |
| with all three, and the cuts in bytes, the links' rule for tests and overlapping rounds | 80 | 8.3 | 2.13; **7.25** | 0.37; 2.4 |
| that with 4,800 branches | 17 | 4.9 | 1.01; **2.56** | 0.02; 0.03 |

In the first, two links waited 9 s for their share, and in the second one branch was late for 6 s. The third had no such stall, which may be the links' new rule and not the lab. Its host also lost 23 s of its cores to other tenants.

Turns alone cut the lateness from 14 to 6 ms at 2,400 branches on 16 cores. Leaving out the kernel alone cut it from 135 to 48 ms at 600, on a starved host, with 13% more reads for the same cores. Each is one pair, side by side.

## What is left

**The target of 4 s is missed, and the lab still does not keep time at 9,600.** Its collections take 170 to 320 ms every 5 s or so, which fits the lateness.
Single stand-ins also take up to 3 s over a read while most cores are idle. We take that for the queue at their model, which works out one reply at a time for 600 of them, but did not show it.

The lab is not all of it. Without "the branch" the slowest 1% would still average 5.8 s, and at 4,800 they take 3. The coordinator then uses 6.5 of its cores, with its lock held for 65% of the rush, and the port is planned at 31%. The queue takes 1.5 s and the port or headway 1.4, some of which follows from the slow stand-ins.

Next, give the relays a process of their own, and a model several workers. Then [divide the lock](../scheduling/3500-batches-and-the-flat-profile.md#the-lock-at-9600-branches).

## What failed

Growing each call's stack at once, at its start, was in the last three runs. Growing stacks took 5.6% of the lab with it and 6.3% without, at other sizes, so it went again.
