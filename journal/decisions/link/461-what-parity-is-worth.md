# What parity is worth

## The problem

On a slowest link of the everyday benchmark, parity and copies were 22 to 28% of the bytes and headers 14 to 21%. Every message had parity until its window was 87% full, so the start of a rush spent what its end lacked.

## The roofline

In 20 s of a rush such a link has about 120 familiar calls, 70 small first-time ones and 10 large ones, and may carry 145 KB. With replies of 70 B, 400 B and 4 KB, which is what shorter messages were expected to give [arithmetic]:

| | KB |
| --- | --- |
| The messages | 78 |
| Headers of 66 B, on 240 packets | 16 |
| Copies of familiar replies: alone; riding in a later packet | 16; 8 |
| Parity of the others | 58 |

So parity is the lever, and headers are not. At 128 Kb/s a full packet takes 80 ms and a repair about 0.9 s. Parity that covers *n* packets costs 1/*n* and comes *n* × 80 ms late, so on a full link it cannot be both cheap and sooner than a repair.

## How we measured

`TestRushes` runs the real protocol on a fleet's links of up to 160 Kb/s, with a rush of made-up sizes and no scheduler. It takes seconds where the simulation takes ten core-minutes. A few overloaded rushes make its p99, so differences under 0.5 s are noise.
The figures are from before it had a dashboard. The switches are in `3e34d772`.

| `-rushes 80 -links 80 -bytes 0.55` | p99: all | familiar | KB | Packets |
| --- | --- | --- | --- | --- |
| before | 6.9 s | 0.76 | 344 | 950 |
| Small messages and copies share packets, alone | 5.9 | 0.76 | 339 | 816 |
| Parity stops at a window of about 30%, alone but for sharing that does not wait | 3.6 | 0.75 | 308 | 883 |
| Both | 3.4 | 0.76 | 306 | 777 |
| **And copies then take 4% of the share, not 14%** | **2.8** | 0.78 | 291 | 757 |
| No parity or copies at all | 2.6 | **1.27** | 226 | 556 |

At 2,400 links some link loses a packet in nearly every round, and the same thrift loses. With `-bytes 0.35`, the familiar p99 was 1.4 s in place of 0.85, and that of all 2.6 to 2.8 in place of 2.2.
So one figure sets both limits: the chance that a round loses a packet, from the fleet's size and the link's own loss. It is 15% at 80 links and 99% at 2,400. A beat carries the size.

| `-rushes 8 -links 2400 -bytes 0.4` | p99: all | familiar | Packets |
| --- | --- | --- | --- |
| before | 3.2 s | 0.77 | 936 |
| Parity up to 70% of a window, and copies 30% of the share | 3.4 | 0.82 | 783 |
| 70% and 15% | 2.4 | 0.93 | 779 |
| 50% and 30% | 2.7 | 0.83 | 770 |

We took 60% and 20%, between them. A copy waits 0.15 s for a ride: 0.2 s cost familiar questions 0.06 s of p99 there, and 0.12 s cost them 0.02 but took 4% more packets.

## In the simulation

This is the everyday benchmark with `--loading 90s`, with shorter names and envelopes already there, and a copy's wait of 0.2 s. Only the rules of this entry differ. No answer was wrong.

| Seed | Refused | p99, s | A slowest link, KB: up | down | Of those up, parity | Packets out in the busiest second |
| --- | --- | --- | --- | --- | --- | --- |
| 4621 | 0 → 0 | 10.4 → **3.4** | 699 → 543 | 414 → 333 | 181 → 50 | 2,734 → 2,000 |
| 4622 | 1 → 0 | 11.1 → **4.4** | 657 → 489 | 398 → 310 | 183 → 44 | 2,652 → 1,786 |

One run had 2,400 branches of only 30,000 counters, and an earlier version of these rules. Its p99 was 3.7 s and no link was over a third full, so there the share is not what questions wait for. Familiar small ones had a p99 of 0.98 s in the rush, and 1.16 outside it.

## Loss in bursts

A repair of one packet now has a copy too. We added that when a call on a congested link lost its request four times. At 1% loss in bursts of three:

| | Before | After |
| --- | --- | --- |
| `TestWaves -simulate -links 600 -waves 100 -every 3s`: median, p90, worst | 1.92, 2.44, 3.04 s | 1.78, 2.40, 3.51 s |
| Bytes up for each wave | 1,241 | 1,242 |
| `-rushes 40 -links 80 -bytes 0.4`: p99 of all; familiar p90 and p99 | 5.1; 1.24, 2.03 s | 3.7; 1.32, 2.05 s |

## What was not built, or was removed

| | Why not |
| --- | --- |
| Parity across calls | One parity packet every 0.3 s is as long as the longest that it covers: about 35 KB in the rush above. Riding copies and the quota spend less, and a receiver need keep no old packets. |
| None where a repair fits within the slowest round trip | Only links under 260 ms qualify ([25](025-fewer-packets.md)), and the wait is set by those of 600. |
| A shorter header | A short packet number and no page save 3 of 66 bytes, which is 0.5% of a rush's allowance. An id of 32 bits and a tag of 96 make it 10, or 2%, out of the margin of security. |
| Fewer beats, statuses and bare acknowledgements | All together are 2 to 3%. |
| No parity while a round trip of data waits (`e53e4f67`) | A dashboard's first poll gained 0.07 s, and the p99 0.06 to 0.15. The quota has already stopped it by then. |

## Wrong guesses

- We expected sharing packets to save many bytes. It saves a sixth of the packets, which is the coordinator's processor, but 2% of the bytes: cheaper copies were at first simply sent more often.
- A copy that waited made the branch send a status, as if a reply were waiting.
