# The link emulator

## The problem

Every wait that we publish is measured through emulated links, so their errors are our errors. There are 2,400 links
with two coordinators each. A round of a question is a burst: thousands of packets in a few milliseconds. The emulator
must need no privileges, so the kernel's netem is out. It must work on packets, since loss and queues are what QUIC
reacts to. And it must say when it was too busy to be believed.

## What we chose

**Time comes from the kernel's stamp on each packet.** A packet's fate and its time of delivery follow from that stamp by
arithmetic (`line.go`, which is tested by hand-worked cases with no clock). So reading a packet late costs nothing, as long as
it is read within the link's one-way delay. Only sending late is an error, and each packet's lateness goes into a histogram.

**One socket for each link and coordinator.** A packet from the coordinator's address goes down; any other goes up, and its sender
becomes the branch's address. That is 4,800 files, not 9,600, and a restarted branch needs no set-up. The price: an address
serves one sender at a time, so a branch's twin gets a link of its own.

**A few loops over epoll, not a goroutine for each socket.** A loop sleeps for a tick, reads what has come, and sends what is due.
We did not build the goroutine version, so we have no number for it.

## Measurements

`go test -run - -bench Load ./internal/lab/emulator`, on a 32-core virtual machine that had other light work (load 1 to 6).
The error is measured from outside: arrival, less the time of sending, less the arithmetic. Each row is one run of 5 s.

| Links | Packets/s | Error p50 | Error p99 | Its own p99 | Undelivered |
| --- | --- | --- | --- | --- | --- |
| 8 | 100 | 0.65 ms | 1.1 ms | 0.9 ms | 0 |
| 2,400 | 10,000 | 0.49 ms | 0.85 ms | 0.7 ms | 0 |
| 2,400 | 200,000 | 0.47 ms | 1.1 ms | 0.9 ms | 0 |
| 2,400 | 400,000 | 0.52 ms | 1.4 ms | 1.1 ms | 0 |

Its own report agrees with the outside one to within 0.3 ms. By the profile, the loops take 2 cores at 200,000 packets/s, or 10 µs a
packet, and half of that is the kernel's `sendto`. At 10,000 packets/s they take 0.15 cores. Packets are reused, so it allocates only
until it has met its peak.

The tick and the number of loops, at 200,000 packets/s. The cores include the benchmark's own senders and receivers:

| Variant | Error p50 | Error p99 | Cores |
| --- | --- | --- | --- |
| 8 loops, tick 1 µs | 0.26 ms | 1.35 ms | 9.7 |
| **8 loops, tick 0.5 ms** | 0.54 ms | 1.43 ms | 8.5 |
| 8 loops, tick 2 ms | 1.8 ms | 3.1 ms | 8.4 |
| 1 loop, tick 0.5 ms | 1,529 ms | 3,173 ms | 7.2, and 27% never arrived |

A longer tick saves nothing, and a shorter one costs a core without helping the tail.

## Wrong guesses

- We expected about 4 µs a packet, and so one loop to be nearly enough. It is 10 µs, and one loop collapses.
- We expected a one-core host with 8 links to be the easy case. Alone, the whole benchmark takes 0.015 cores there. But beside a
  goroutine that computes for 8 ms in every 28, as a load generator does, the error's p99 was 17.7 ms: with `GOMAXPROCS=1` the loop
  waits for Go's scheduler. With 2 or 4 on the same one core it was 5.9 ms, as the kernel then decides. So the launcher raises
  `GOMAXPROCS` to 4. That is still over the 5 ms that counts as keeping time, so a host should have a core to spare.
