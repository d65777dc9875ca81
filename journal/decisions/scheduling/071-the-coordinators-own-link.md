# The bottleneck at full size: the coordinator's own link

## The problem

The [full fleet](../../checks/073-the-full-fleet.md) answered a familiar question in 0.78 s, one at a time. With 400 operators it fell apart. Of 479 familiar
questions, 34% took 1.2 s or less, and 39% of all answers lacked some healthy branch. The coordinators used under two of their eight cores.

They also said that the fleet was losing **22%** of its packets. The links lose 0.1%.

## How we found it

We had expected the branches' CPU or the proof to give way, and profiled both. Neither was busy. The kernel's counters told the story: a million
packets dropped at the coordinator's *transmit* queue. Sampled every 20 ms, a wave offered up to 480,000 packets a second to a tunnel that
carried about 140,000 at best.

That alone would cost a repair. But each link took the drops for chance, and chance is met with more copies. The next wave was then
twice as large, and lost more. Nothing ever brought it back. On one machine the coordinator's link has no limit, so we had never seen this.

Four more faults of the same family lay behind the first. **Each is a rule that is right for one link and wrong when thousands follow it at once.**

## What we changed

| Fault | Evidence | Change |
| --- | --- | --- |
| A wave leaves all at once | above | One pacer for the socket, 70,000 packets a second (`ee5dff3`, `c4e301c`). Connections take turns. |
| Replies overflow the socket | 435,000 drops in six minutes, with 8 MiB | Ask for 32 MiB (`84aa46c`). |
| An overdue peer is probed 20 times a second, from both ends | At 10,000 branches, 142,000 "down" events in four minutes | Branches never probe fast, and a coordinator for only 200 at once (`859a1a4`): 17 events in the first minute. |
| Two coordinators halve each other's measure of a link | 1 to 17% of rates were a fifth too low or worse, a few by three quarters. The share is a share of that rate, so replies waited seconds for credit. | A branch drops a sample if it sent to the other coordinator meanwhile. Copies stop before credit runs out (`76d30e4`). |
| One wrong rate in 2,400 spoils every answer | That branch was a straggler, and was cut off 50 ms after the rest | Only a long round trip earns that (`8cc1f98`). |

## What each step gave

The full fleet, 400 operators, familiar questions. The first two runs were stopped early, and their figures are the coordinators' own.

| Code | Asked | Within 1.2 s | p99 of the time taken | Exact | Loss, as estimated |
| --- | --- | --- | --- | --- | --- |
| no pacer (`f3f2c43`) | 479 | 34% | over 10 s | 61% | 22% |
| pacer at 100,000 a second | 407 | 71% | over 10 s | 78% | 0.1 to 2% |
| 70,000, and the buffer (`c4e301c`) | 1,014 | 68% | 7.6 s | 94.5% | 0.1 to 6% |
| all five, and a longer interface queue (`76d30e4`) | 1,013 | 99.7% | **0.98 s** | 99.8% | 0.1% |

The third run was disturbed: VMs were being added to the same network, and a fleet of 10,000 was collapsing beside it.

**The last step is not code alone.** Even paced, the tunnel stalled now and then and dropped thousands of packets. We raised the interface's queue
from 2,000 to 30,000 packets, which turns a stall into a delay, and there was not one drop afterwards. We had no time to take the two apart. A small
fleet of 2,400 with one coordinator, which two of the fixes cannot touch, went from 81% exact to 100% in the same step, so the queue is probably much of it.
[link.md](../../../docs/internals/link.md) tells operators to set it.

## What is still wrong

The loop is guarded, not broken. If the coordinator's own network drops bursts, the links still answer with more copies. The cure is to tell that
loss from chance, since it strikes many links in the same few milliseconds, and to lower the packet rate instead. We chose a fixed rate and a setting
because they could be measured in the time that we had.
