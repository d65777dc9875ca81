# Does the emulator tell the truth?

## The problem

Every wait that we quote crosses our own link emulator. If it is kinder than a network, so are our numbers.

## The test

31 one-core VMs, each with one branch, and a 32nd with the coordinator. The same program, data and questions ran twice for each kind of
link: once through the emulator, and once with `--unshaped` while the hosts' own networks were slowed.

- **128 Kb/s, 600 ms:** the tunnels between the VMs added the delay and lost 0.1% each way. Linux's `tbf` set the rate, each way, with a
  bucket of one packet and a queue of ten.
- **1 Mb/s, 300 ms:** the tunnels did all three.

```
FLEET="--branches 31 --counters 200000 --rate 300 --shape disjoint --links 128kbps/600ms"   # and --unshaped
treetop lab bench $FLEET --slices … familiar,times=8,gap=300ms first,scope=all,times=3,gap=3s \
    first,k=1000,scope=all,times=2,gap=8s tput,scope=all,by=requests,times=2
```

Median waits in seconds, for `bytes_saved` and `requests`, at `6bcaed1` or just before. One run each; all 120 answers were checked and right.

| Question | 128 Kb/s, emulated | real | 1 Mb/s, emulated | real |
| --- | --- | --- | --- | --- |
| familiar (8 each) | 0.66, 0.65 | 0.62, 0.62 | 0.34, 0.33 | 0.31, 0.32 |
| first-time, k = 100 (3 each) | 2.02, 1.99 | 1.73, 1.74 | 0.77, 0.76 | 0.81, 0.83 |
| first-time, k = 1,000 (2 each) | 7.51, 7.39 | 7.10, 6.92 | 1.88, 1.85 | 2.07, 2.00 |
| TPUT (2) | 16.9 | 16.2 | 2.85 | 3.11 |
| wire bytes on a link, k = 1,000 | 88, 85 KB | 89, 85 KB | 101, 94 KB | 145, 136 KB |

## What it shows

**On the links that set the fleet's wait, the emulator is 4 to 17% slower than the real thing.** It charges every packet its time on the
wire, as a serial line does. A token bucket lets the first packet go at once, which at 128 Kb/s is up to 80 ms each way in each round.

**At 1 Mb/s it is up to 9% faster on large questions, and the real links carried 30 to 70% more bytes** (twice as many for a familiar
question). We did not find out why. Our guess is that this shaper lets bursts through, so that the rate is learned too high and then checked again and again.

**What it leaves out mattered more than what it gets wrong.** It gives the coordinator a link with no limit. That hid the worst fault that
the full fleet showed ([71](../scheduling/071-the-coordinators-own-link.md)).

## A wrong guess

We meant to use `netem`, as everyone does. These VMs' kernel does not have it.
