# Counting rounds without asking the coordinator

The promise is at most three round trips. An answer's `rounds` is the coordinator's own word, and a wave that it forgets to
count would never show there.

| Option | Verdict |
| --- | --- |
| Count bursts of packets at the emulator | They are encrypted, and heartbeats, copies and upkeep look like rounds. |
| Sit between the two ends with the fleet's keys | It needs a second copy of the link's protocol, which would then be what is tested. |
| **Each branch counts the requests for each pinned snapshot** | Chosen. It is exact, costs nothing, and works under every fault. It cannot see a wave that takes a new pin, or none. |
| **Time questions on links that all take 800 ms** | Chosen too. It sees any wave at all, but only on a calm fleet, and for small replies. |

Timing must not fail on a slow machine. Delay only adds, so the whole round trips in a wait are an upper bound, and the least of
up to four askings is taken. That must be at most three, and at most what the answer says.

In the long run, with the machine's load average between 250 and 450 on 32 cores, each of the six questions passed at its first
asking. Those of one round took 0.86 s, and those of three 2.49 s, where 3.2 s would have failed. Branches saw 328,639 first
requests for a snapshot, 104,889 second, 21,195 third and no fourth.

Both counts are needed. Of two planted bugs that left `rounds` as it was, a fourth read is what the branches report. A greeting
before the first round takes no pin, so only the clock can find it, and it did, in all six questions.

Not covered: a large reply takes further round trips of flow control within its round. Those are not counted as rounds.
