# Giving the coordinator a port, so that one machine can collapse too

## The problem

The [full fleet](../scheduling/071-the-coordinators-own-link.md) fell apart at its coordinator's own port, and no run on one machine could have shown it: the emulator
limited each link, but let a coordinator send and receive without limit. Its links were also kinder than a shop's: as fast up as down, and otherwise empty.

## What we built

**A port is one more queue each way**, shared by all links to a coordinator. It is counted in packets, as an interface's queue is, and serves
each packet at the slower of two rates, in packets and in bytes. It stalls at random, both ways at once, as the tunnel of entry 71 did.

A packet makes two hops, and enters the second only when it is due at the end of the first. Working out both on arrival would be cheaper,
but each queue must see its packets in order of time, and a packet from a near link reaches the port before an earlier one from a far link.
Several relays share a port, and can reach it up to a turn (0.5 ms) out of order. A late packet counts as arriving with the one before it.

**Cross traffic is an on-off source** in the link's own queue, worked out when one of our packets arrives, so it costs no sockets or timers.
Taking a fixed part off the rate would have been simpler, but it gives none of what hurts: sudden delay, and drops at a full queue.
It does not back off as TCP would, so it is the harsher neighbour.

All of it is in `internal/lab/netmodel`, which has no socket or clock, so that a simulation can use the same models.

## Does it reproduce the collapse?

A quarter of the fleet, with a quarter of the port and of the pacer's rate. The nodes are `dc36fe0`. A `--packet-rate` of ten million
stands for the code that had no pacer. The load is also that of `dc36fe0`, with its warm-up and no large questions: 400 operators for 80 s,
146 familiar questions, one run each. The same command now asks the harder [operators' mix](049-the-operators-mix.md).

```
treetop lab bench --binary OLD --branches 600 --counters 10000 --rate 10 load,operators=400,for=80s \
    --coordinator-port pps=35000,queue=500 --coordinator-arg=--packet-rate=10000000
```

| Port | Pacer | Within 1.2 s | Median | Longest | All answers exact | Dropped, out and in | Packets offered, out | Down the slowest links |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no limit | none | 97% | 0.64 s | 1.5 s | 100% | | about 0.4M | 7% |
| `pps=35000,queue=500` | none | 60% | 1.13 s | 4.5 s | 99% | 32%, 2% | 1.35M | 17% |
| and `stall=100ms,every=2s` | 17,500 | 46% | 1.46 s | 8.4 s | 94% | 3%, 3% | 1.15M | 15% |
| *entry 71, full size* | *none* | *34%* | | *over 10 s* | *61%* | *22%, as estimated* | | |
| *the same* | *70,000* | *68%* | | *7.6 s (p99)* | *94.5%* | *0.1 to 6%* | | |

The emulator kept time in all three. **The loop is the same one:** drops at the port are met with copies, the same questions take about three times the packets,
and the port goes on dropping. With the pacer, stalls alone start it, as entry 71 suspected.

Without the pacer the result is milder than the real one: far fewer answers are incomplete. We do not know why. With a quarter of the
branches an answer has fewer chances to miss one, and the run was short. The length and frequency of the stalls are guesses too:
nobody measured the tunnel's. We did not run the full size, which is:

```
treetop lab bench --branches 2400 --counters 10000 --rate 10 load,operators=400 \
    --coordinator-port pps=140000,queue=2000,stall=100ms,every=2s
```
