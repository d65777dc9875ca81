# 621. A near link can wait

## The problem

We wanted about two packets for each call of a busy coordinator, where a small one took four: a request, a reply, and a copy of each. At 0.1% loss a round of 2,400 calls loses five packets, so the copies cannot simply go.
A copy that rides in a later message's packet is late by the time between the two. So **fewer packets cost waiting, except on links that the round would not have waited for.**

## How we measured

`TestWaves` of package `protocol` runs the real protocol on 2,400 reference links, on a virtual clock. Gaps vary by half either way, and replies around 150 bytes. All calls of a wave leave at once.

    go test ./internal/link/protocol -v -run Waves -waves 200 -links 2400 -every 200ms

## Options

A link's *lead* is how much shorter its round trip is than the farthest link's. The switches are in `fbfd1be9`.

| A wave every 200 ms, seed 1. A copy waits: | Packets a call | A wave's p50, p90, p99, s |
| --- | --- | --- |
| *with no loss at all* | | 0.621, 0.655, 0.786 |
| 0.15 s if the last gap was shorter, as before | 4.04 | 0.626, 0.747, 0.786 |
| its whole lead, and never those 0.15 s | 3.15 | 0.623, 0.710, 0.792 |
| the longer of the two | 3.16 | 0.626, 0.748, 0.792 |
| that, and parity of long messages waits, and copies of up to 1,100 bytes ride | 3.13 | 0.625, 0.747, 0.792 |
| the sum of the two | 2.62 | **0.688**, 0.755, 0.786 |
| the longer, with three quarters of the lead, which is the *leeway* | 3.47 | 0.626, 0.747, 0.786 |
| **that, but only if the last gap was shorter than the wait** | 3.71 | 0.626, 0.747, 0.786 |

- **Three quarters,** because a real wave takes about 0.1 s to leave, the farthest links first. That uses a quarter of each lead [arithmetic]. The test does not show it.
- **Only if a ride is likely,** because fewer packets at first took *more* time. A copy that waits in vain needs a second visit to a connection that has left the cache ([620](620-what-a-packet-costs.md)).
  Alternating in one process, a call took 35.2 to 38.0 µs with 3.65 packets, and with this rule 32.8 to 36.3 with 3.74.
- **Not the sum.** Half a packet is about 10 ms of a wave's processor time, and it adds 60 ms to the median wave.

A message of one piece that is acknowledged now sends no more copies.

| Seeds 31 and 32 | Packets, before | after | p50, p90, p99, before | after | with no loss |
| --- | --- | --- | --- | --- | --- |
| every 125 ms | 3.08 | 2.73 | 0.656, 0.740, 0.765 | the same | 0.631, 0.651, 0.675 |
| | 3.16 | 2.77 | 0.652, 0.750, 0.985 | 0.652, 0.748, 0.788 | 0.629, 0.647, 0.673 |
| every 250 ms | 4.10 | 3.92 | 0.625, 0.692, 0.826 | the same | 0.623, 0.648, 0.826 |
| | 4.12 | 3.95 | 0.624, 0.721, 1.028 | the same | 0.621, 0.644, 0.866 |
| every 200 ms, 1% lost in bursts of three | 4.18 | 3.85 | 1.83, 2.34, 4.09 | 1.85, 2.42, 4.09 | |
| | 4.16 | 3.86 | 1.90, 2.27, 3.38 | 1.89, 2.32, 3.38 | |

**So two packets are missed,** and loss still adds up to 0.1 s to a busy wave's p90, through the 0.15 s that were there before.

## Real traffic has longer messages

We counted the packets of a simulated minute with a rush, on 60 branches of 100,000 counters with the cores, the port and the risk scaled to 2,400, and copies waiting for their whole lead.
A call took 4.6: **3.1 of data**, 1.1 of copies and parity, and 0.35 of acknowledgements and beats. No rule about copies can bring that near two.

## Wrong guesses

- We let the parity of long messages wait too, in case they were acknowledged first. It saved 0.08 packets of 7. At 1% loss in bursts, the worst of 100 waves then took over 10 s for four seeds of seven, and before for one.
  In the seed that we traced, near links had wrongly lowered their rates. We took that for an old weakness, but without the wait no rate falls in six seeds.
- A flaky test looked like chance loss, and was mostly a fault. Beside a long transfer in a small fleet, copies had 1.5% of the share, so a reply of 500 bytes every 4 s seldom had one. They now have at least 5%.
  With `-rushes 150 -links 80 -bytes 0.5 -seed 900`, that alone takes the familiar p99 from 0.85 to 0.77 s, and that of all questions from 3.80 to 3.82. At 20 links they go from 0.74 to 0.73, and from 3.56 to 3.62.
