# 620. What a packet costs a coordinator

## The problem

Two cores could not carry a rush on 2,400 branches ([471](../scheduling/471-calls-wait-for-the-cores.md)). To carry up to eight waves a second, the link's part of a call should be at most 25 µs.

## The roofline

A C program sent and read 250 bytes on loopback, on a virtual AMD EPYC core of 2.6 GHz. On loopback a sender also delivers its packet, which stands in for a network card's work both ways.

| µs a packet | One for each system call | 64 |
| --- | --- | --- |
| send | 5.1 | 4.0 |
| receive | 1.5 | 1.0 |

Sealing or opening took about 0.6 µs in our profiles. So the floor of a call is 6 µs with two packets, and 10 with 3.2.

## How we measured

`TestLoad` has a listener on two cores of its own, with 2,400 real connections. Another process has the branches and their links, and every reply is compared. The time includes the kernel's and the collector's.

    go test ./internal/link -exec 'taskset -c 28,29' -v -run 'Load$' -cpu 2 -load -branch-cores 0-27 -every 150ms -waves 60 -warm 14s -seed 21

The machine's other cores were overloaded, and share its memory, so differences under 3 µs are noise. In runs marked *, the branches were starved, and the median wave took over 1.6 s.

## What each change gains alone

| Seeds 21, 22, 23, in turn | µs a call | Packets | Allocations |
| --- | --- | --- | --- |
| before (`c41f2319`) | 44.4, 68.6*, 38.4 | 3.56 | 21 |
| `sendmmsg` and `recvmmsg`; a swapped buffer in place of a channel; a writer that lets 1 ms gather | 36.3, 39.9*, 31.5 | 3.53 | 14 |
| one array of alarms, in place of a timer for each connection | 34.8, 44.3, 38.0 | 3.52 | 21 |
| [copies that use a link's leeway](621-a-near-link-can-wait.md) | 35.9, 36.5, 36.5 | 3.16 | 21 |
| fewer allocations and less arithmetic in the protocol | 38.0, 38.6, 36.9 | 3.55 | 15 |
| **all** | 40.6*, **29.0, 28.2** | 3.15 | 8 |

Alone, only the batches stand clear of the noise. The alarms' gain is not shown.

| Other runs, one for each figure | Before | After |
| --- | --- | --- |
| the same load, seeds 11 and 12 | 43.5, 40.8 µs | 30.0, 29.8 |
| a wave every 125 ms | 37.7, with 3.1 packets | 25.7, with 2.7 |
| replies of 3 KB at 512 Kb/s, every 0.5 s | 117, with 8.3 | 86, with 8.4 |
| idle | 0.06 to 0.10 cores | 0.05 to 0.06 |
| 10,000 links: idle; a wave each second | | 0.10 cores and 100 MB; 43 µs, with 5.7 packets |

**That misses 25 µs by a little, and is nearly three times the floor.** By `perf`, 33% is the kernel's packets, 8% sealing, 7% waking threads and 5% memory. Most of the rest is waiting for the cache.
A connection's state is about 5 KB in a dozen objects, and 2,400 take turns, so every visit finds it cold.

## What did not cure the cache misses

| | Gain | |
| --- | --- | --- |
| Reading each cache line of a connection in one loop first, so that the misses overlap (`408f11c4`) | 1 to 5% | Removed, since it needs `unsafe`. |
| The same with its calls and queues (`72198e83`) | 7 to 10%, and 5% with huge pages | The same. |
| Its arrays inside its struct, ids beside the calls, and the link's past entered once a second (`f3ab3dd5`) | 29.2, 25.3, 28.1 µs became 27.3, 27.5, 27.0 | Removed. |
| Huge pages for Go's heap (`72198e83`) | 13% | That is for the whole coordinator to do. No figure above has it. |

## Wrong guesses

- The simulation charged 40 µs a packet, with its host. The start of this work took 11 to 14 on loopback, so there the link was never two thirds of a call. A tunnel or a slow card would add its own.
- We expected batches to save system calls. That is 3 µs a call, by the first table. The other half of their gain is in Go.
- We expected time to follow packets. It follows visits: a copy that is sent at once costs little more than the kernel's part, and one that waits for an alarm costs twice that.
