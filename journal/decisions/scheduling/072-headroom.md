# Headroom: what gives way first

## The test

One coordinator on an 8-core VM, which also ran the benchmark. The branches were small (20,000 counters, 12 updates/s, `mixed`), on 14 more
such VMs, each on its own reference link. At `76d30e4`, with the host set up as in [71](071-the-coordinators-own-link.md):

```
treetop lab bench --branches N --counters 20400 --rate 12 --slices … \
    first,scope=all,times=2,gap=6s load,for=120s load,operators=400,first=0,for=60s
```

These are single short runs: 4 first-time questions, about 27 familiar ones at 40 operators, and about 130 at 400. Every answer of a phase that ended was checked, and none was wrong.

| Branches | 600 | 2,400 | 5,000 | 7,500 | 10,000 |
| --- | --- | --- | --- | --- | --- |
| First-time, k = 100 | 1.7 to 2.3 s | 1.8 to 1.9 s | 2.2 to 2.3 s | 3.1 s; 2 of 4 incomplete | 14 and 30 s, both incomplete |
| Its bytes on all links | 9 MB | 37 MB | 76 MB | 126 MB | 302 and 563 MB |
| Familiar, 40 operators: median, worst | 0.64, 0.66 s | 0.68, 0.77 s | 0.77, 0.94 s | 0.98, 1.18 s | never warm |
| The coordinator then | 0.3 cores, 0.35 GB | 0.6, 1.2 GB | 1.3, 2.4 GB | 1.5, 3.7 GB | 4.0, 3.0 GB (first-time) |
| Familiar, 400 operators: median, worst | 0.64, 0.79 s | 0.69, 0.92 s | 0.98, 2.49 s | stopped: unfinished after two minutes | |
| The coordinator then | 0.8 cores | 1.8 cores | 3.4 cores | | |

**10,000 branches is a miss.** One coordinator serves twice the reference fleet, frays at three times, and gives no exact answer at four. More
coordinators would not help, since each talks to every branch.

## What gives way

Not memory, which is 0.5 MB a branch. Not the slow links, whose use stays near 4% at 400 operators up to 5,000 branches. Not the proof, which took 0.7 s at 10,000.

**It is packets into one socket.** The drops at the coordinator's socket begin exactly where the answers go bad: none up to 5,000 branches,
367,000 at 7,500, and 761,000 in 100 s at 10,000. One goroutine reads that socket, and it competes with some 60,000 others. In the worst run it read 46,000
packets a second of 140,000 offered. A first-time round's replies arrive within half a second, whatever the fleet's size. What is dropped is
repaired, at several times the bytes, and thousands of branches end up `late`. The view then never settles, so upkeep asks again.

The answers stay true throughout: they say that they are incomplete, and list who is missing.

## What we tried

The first run of 10,000 never got as far as a settled fleet. Probes kept the coordinator overloaded, and branches were called down 142,000 times in four minutes.
Limiting them ([71](071-the-coordinators-own-link.md)) made the fleet connect and stay up. Ending the transmit drops then took a first-time question from
27 and 38 s to 14 and 30 s. Neither made one exact.

## What we would try next

- Spread a wave so that its *replies* fit the coordinator. Fast, near branches have 400 ms to spare, and the plan already knows how much each will send.
- Read with several sockets on one port. A branch whose NAT moves it would then land on the wrong one, and have to connect again.
- Beyond that, a tier of regional coordinators.
