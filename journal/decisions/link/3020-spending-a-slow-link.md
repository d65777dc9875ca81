# Spending a slow link: by size, and parity from what is spare

## The problem

A rush put 114 KB up a mean link of 128 Kb/s, which allows 150. The fullest of 413 such links ran out, and stood nearly still for first-time questions, however small. Three rules did that:
the reserve went by a question's class, a long message that had waited passed every newer one, and parity took 20 to 37 KB of each way before the rush had shown its size.

## How we measured

A whole simulation takes eight core-minutes. So we recorded its calls once, and replayed them on the real protocol alone, in 12 core-seconds ([the patch](3020-replaying-a-rush.patch)).
A question's wait is then the sum of its rounds' slowest calls. That leaves out the queue, the planning and all feedback. A factor on the sizes moves a rush towards the cliff or away from it.

*A* and *B* are rushes of seeds 770113 and 783217 on 120 branches, each copied 20 times. *C* is that of 770113 on 2,400 stand-ins, with the smaller values of that day.
Each figure is one run. A repair strikes by chance, and one dashboard is 17 questions, so 0.2 s of p99 is noise.

## What each rule gains

| p99, s (waits over 2.5 s) | *A* | *B* | *A* × 0.65 | *B* × 0.65 | KB up in the last: mean; fullest |
| --- | --- | --- | --- | --- | --- |
| before | 14.0 (67) | 14.1 (92) | 2.1 (1) | 4.0 (19) | 117; 144 |
| order and reserve by size, and all parity | 11.2 (74) | 13.5 (146) | 2.1 (4) | 6.8 (49) | 130; 148 |
| the same with no parity at all | 4.1 (38) | 4.5 (44) | 2.9 (16) | 2.8 (13) | 78; 107 |
| the same with parity in proportion to the room | 7.5 (37) | 9.8 (80) | 2.1 (3) | 2.4 (3) | 113; 136 |

**So order alone gains nothing, and no parity is no answer either.** Without it a mean link takes 78 KB, but nearly every round waits for a repair, and a familiar question's median is 1.25 s in place of 0.75.
Bytes that are spare should be spent. The fullest link's KB are therefore no measure of danger any more: it is the first to go without parity.

| Each row adds to the one above | *A* × 0.85 | *B* × 0.85 |
| --- | --- | --- |
| before | 8.5 (31) | 12.9 (58) |
| by size, and parity in proportion to the room | 2.7 (9) | 5.8 (32) |
| parity by the square of the room | 3.4 (24) | 2.4 (4) |
| a long message may take 55% at once, not 40% | 3.4 (24) | 2.4 (4) |
| no reserve for dials on the way up, and queued bytes count as spent | 2.6 (7) | 2.2 (4) |

That version took the whole simulation of *C*'s seed from a p99 of 9.6 s to 2.7, and the waits over 2.5 s from 24 to 13. But it raised the median of familiar panels from 0.84 to 1.29 s.
Upkeep's steady traffic had taken the room, and a dashboard's reply of three packets went without parity. So the room is now that of a quota which steady traffic does not touch, and a piece's price is divided among the packets that it protects.

| *C*: p99, s (waits over 2.5 s); familiar p90 | × 1 | × 1.25 |
| --- | --- | --- |
| the room of all questions, to the fourth power | 2.7 (7); 1.35 | 3.8 (26); 1.53 |
| **as built: the room beyond steady traffic, cubed** | **2.5 (6); 1.06** | **3.8 (28); 1.28** |
| squared, and half as much again | 2.6 (7); 1.10 | 8.0 (43); 1.44 |
| in proportion, and 2.5 times as much | 5.4 (29); 1.01 | 9.0 (63); 1.60 |

The price of that change is near the cliff: *B* × 0.85 had 2.3 s, but × 0.9 has 4.3. A reserve that grows over 14 packets, not 6, took *C* × 1.15 from 24 long waits to 8.

The whole simulation, with the faster rate test and scheduler of that day too, then had a p99 of 2.9 s and 9 waits over 2.5 s. Familiar panels had a median of 1.00 s and a p90 of 1.06, where they had had 0.84 and 1.10.
In the rush, familiar small questions had a p99 of 1.7 s, where they had had 1.2: that is what the thrift costs. The fullest link carried 129 KB up, and a mean one 106, of which 23 were parity.

On seeds that nothing was tuned on, 80 branches with heavy dashboards (690100) went from a p99 of 2.1 s to 1.9. Sixty branches of `compound`, at 1% loss in bursts of three, went from a p90 of 3.3 s to 3.0, with one refusal in each.

**What is left to gain.** On links that lose nothing, the 20 longest waits of *C* have a mean of 2.17 s. With losses, in three runs, it is 2.34 to 2.43. So no parity and no faster repair can gain more than 0.2 s. The rest is the bytes' own time on the line.

**The slope.** Beyond the allowance something must wait. In `TestALinkNearItsAllowanceSlowsGently`, small replies take under 0.8 s throughout. Large ones take 1.0, 1.7, 2.0 and 9.1 s when the messages and their headers come to 76, 108, 118 and 140 KB in 15 s.
Past the bend that is a second for each 3 KB, the rate at which the reserve is released.

## The floor of headers

A packet has 28 bytes of IP and UDP, a tag of 16, a nonce of 12, and 10 or 11 of acknowledgement and frame. A rush needs about 130 packets up, one for each call and a few more, so the floor is 7 KB where we have 14.
A short packet number and short lengths would save 4 bytes of 67, or 0.8 KB. The rest is copies that find no ride, and only fewer calls or fewer copies would save it. Beats, statuses and bare acknowledgements are 1 to 2 KB. We changed none of these.

## What was not kept

| | Why not |
| --- | --- |
| Smaller pieces on slow links, so that a piece of parity is smaller | Their headers are paid even when parity is not. *B* × 0.85 went from 2.4 to 5.5 s. |
| Any piece that fits may share a packet | 2% fewer packets, and 1 KB. |
| Less parity on near links | 4 KB less on a mean link, and nothing on the fullest. |
| Twice the parity for familiar questions | No difference. Their messages are short already. |
| A short packet after an unprotected one, so that its loss shows at once ([the patch](3020-a-short-packet-after-the-last.patch)) | 2.49 and 2.38 s became 2.35 and 2.36, which is noise. In a rush another packet follows soon anyway. A repair costs a round trip and up to 0.3 s, and only parity saves the round trip. |
| The reserve by the bytes that are left, not by size | A little better beyond the cliff (the worst wait 6.5 s, not 8.4), but a stream of three-packet messages then took the reserve of single packets. |
| Parity for every message of five packets or more | The 20 longest waits of *C* grew from 2.4 to 2.6 s. |
| No reserve for dials on the way down | No wait changed. |

[Bug 540](../../bugs/scheduling/540-a-rush-that-outlasts-two-minutes.md) stays: its questions are refused for 244 s, because they are that much work for the link in any order.

## Wrong guesses

- We expected the order of service to matter most. It only decides who suffers, and parity decides whether anyone does.
- A starved question first matched all bytes that had been sent, its own included. A long transfer could then take the room that a small reply's copy needed.
- Order goes by the bytes left, and the reserve by size. So the end of a long message, without room, stood ahead of short ones that had room. It now borrows their quota.
- We let a starved message pass a single packet at any time. With two coordinators it could then wait 0.4 s for the branch's pacer, and the single packet with it. The link's tests showed that in one run of ten.
- Fuller windows showed that a rate's check began with too little room, and passed the share. A check is now shorter.
