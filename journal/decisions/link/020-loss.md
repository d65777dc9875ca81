# Not waiting for a retransmission

A round is 4,800 messages. At 0.1% loss one of them is nearly always lost, and the round waits for it. The first link had one QUIC
stream for each call. Its median wave took 1.29 s, on links whose worst round trip is 0.6 s.

## How we measured

`TestWaves` in `internal/link` runs the real code and real QUIC over simulated links, on a simulated clock. Work takes no time there,
so these numbers are the protocol's alone. We began in real time, but a busy machine moved the result more than the designs did.

| Design | Commit | How to run it |
| --- | --- | --- |
| streams | fe18e0e | `BenchmarkWave`, in real time. For the tables we gave that code the simulated socket, which is not committed |
| datagrams, repair only | 9c8f289 | `-simulate -copies 1` |
| 2 or 3 copies | 9c8f289 | `-simulate -copies 2` |
| adaptive parity (chosen) | 0e61459 | `-simulate` |

The familiar datagram rows were taken between those last two commits, just before 84b921f.

## A familiar wave

2,400 links, 100 waves, 80 B out and 100 to 900 B back. Seconds: median / p90 / worst. Bursts are 3 packets long on average.

| Design | 0.1% | 1% | 0.1% in bursts | 1% in bursts |
| --- | --- | --- | --- | --- |
| streams | 1.29 / 1.76 / 2.41 | 1.76 / 2.33 / 2.72 | 1.88 / 4.62 / 10.1 | 4.99 / 9.08 / 23.1 |
| repair only | 1.34 / 1.44 / 1.80 | 1.78 / 2.71 / 3.46 | 1.44 / 2.30 / 2.96 | 2.62 / 2.99 / 4.30 |
| 2 copies | 0.67 / 0.68 / 0.73 | 0.71 / 1.28 / 1.59 | not run | not run |
| 3 copies | not run | 0.69 / 0.73 / 0.73 | 0.95 / 1.44 / 2.24 | 1.67 / 2.26 / 2.61 |
| **adaptive** | 0.68 / 0.69 / 0.70 | 0.70 / 0.71 / 0.72 | 0.68 / 1.26 / 1.75 | 1.12 / 1.50 / 1.77 |

Calls with no sign of life within two round trips and 200 ms, of 240,000. Each would make an answer incomplete.

| Design | 0.1% | 1% | 0.1% in bursts | 1% in bursts |
| --- | --- | --- | --- | --- |
| streams | 109 | 990 | 182 | 1,643 |
| repair only | 14 | 996 | 99 | 936 |
| 2 copies | 0 | 12 | not run | not run |
| 3 copies | not run | 0 | 46 | 456 |
| **adaptive** | 0 | 0 | 14 | 65 |

Wire bytes up on a 128 Kb/s link for each wave, with 4.5 s of heartbeats: streams 1,011; repair only 732; 2 copies 1,286; 3 copies 1,922;
adaptive 1,349 at 0.1%, 1,678 at 1%, and about 2,800 in bursts. A question every 4.5 s allows 3,600.

A longer run of the chosen design at 1% loss (feefc2b; seeds 11 to 14, 250 waves each) had a median of 0.70 s and a worst wave of 0.93 s. None of its
2.4 million calls was without a sign.

## A heavy wave

600 links, 20 waves, 3 KB out and 0.4 s of each link back (6.4 to 100 KB). Seconds: median / worst, and bytes up on a 128 Kb/s link.

| Design | 0.1% | 1% | 1% in bursts |
| --- | --- | --- | --- |
| streams | 1.92 / 2.06, 7,636 | 4.48 / 6.66, 7,705 | 4.15 / 10.3, 7,662 |
| repair only | 1.88 / 2.43, 7,235 | 3.11 / 3.74, 7,402 | 3.19 / 5.10, 7,402 |
| **adaptive** | 1.26 / 1.31, 9,160 | 1.31 / 1.36, 10,196 | 1.74 / 2.44, 11,085 |

## Why this one

Early resends gain almost nothing. However early it is noticed, a loss costs a round trip, and the slowest links have none to spare.

Two copies are as good as anything at 0.1%, and use fewer packets (10.2 a link against 13.7). But they fail at 1%, and copying 100 KB is absurd.
Copies are Reed-Solomon with one shard, so one rule covers every size: take the shard size and parity with the least expected cost.
It found something that we had not planned. On a slow link it cuts even a 500-byte reply into three shards and adds two. That is safer than
two copies for about the same bytes.

The stake, 25,000 round trips of link time for each repair avoided, is a judgement. For messages of more than one packet we halved it. By
the binomial sum, for a typical first-time question at 0.1%:

| Stake for large messages | Wire bytes on a 128 Kb/s link | Data packets a link | Questions that meet a repair |
| --- | --- | --- | --- |
| whole | 24,720 | 34.6 | 0.6% |
| **half** | 23,300 | 29.4 | 2.5% |
| an eighth | 21,867 | 27.3 | 6.8% |

## What did not work, and what is left

- Bursts remain a miss. To cover them to one in a million takes over twenty spare packets a message. We cap parity at 150 ms of the link.
  The emulator counts a burst in packets and not in time, so it cannot show whether spacing the parity by 20 ms helps. We kept that for real links.
- Requests for repair skip the queue. With 25% loss and heavy reordering they used up the whole share, and starved the messages that they
  asked for, for an hour. Now they slow down with the link, and transfers always keep 40% of their budget.
- A stalled coordinator takes every call for lost. One run on a busy machine sent 18,235 requests again, at a loss that explains almost none.
  Its asking is now limited to 400 calls a second, and waits longer for a peer that has been slow.

**Tests that are gone.** Commit `e74b2c63` took out `BenchmarkWave`.
