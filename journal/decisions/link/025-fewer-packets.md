# What a small call costs, in packets

## The problem

A coordinator's work is nearly all in packets, whatever their size. `TestWaves` counted 13.4 for each link and wave, with a wave of small calls every 4.5 s.
At one wave every 0.5 s, which needs no heartbeats, it counted 8.7. So the call itself took about 8.3: three copies of the request, about
three packets of reply, and an acknowledgement for every second packet. Two heartbeats and their acknowledgements made up most of the rest.

## What we changed

**Two copies, not three.** At 0.1% loss a third copy turns one chance in a million into one in a billion. It was sent because the cost rule priced a packet at 5 ms
of the link. For a message of one packet that is now 25 ms. The rule still adds copies at 1% loss, and larger messages keep their parity.

**The second copy goes at once.** It used to follow 20 ms later, which cost a timer and three goroutines' waking. A link that needs more than
one spare packet still spaces them. The risk is a real link whose losses come in pairs. That shows in its odds, and it then gets spacing back.

**One heartbeat in 5 s, not two.** They go every 2.6 s instead of 2. A silent branch must still be noticed within 5 s, so the probes had to come faster. We first
shortened their whole run, and got false alarms at 10% loss: only probes that leave a round trip before the verdict count, and that had left three.
The price is that a branch may now freeze for 1.6 s before it is called silent, where it had 2.1 s.

**Slack.** A call whose caller can wait for a repair is sent once.

2,400 links at 0.1% loss, `-simulate`. Packets for each link and wave, both ways, everything included:

| A wave every | Before | Now | With slack |
| --- | --- | --- | --- |
| 4.5 s | 13.4 | 8.2 | 8.0 |
| 0.5 s | 8.7 | 6.4 | 6.1 |

Of 1,000 waves, one a second (seeds 5 to 8), 3 took over 0.8 s, and the worst 1.25 s. The median is 0.69 s, as before.

**This misses the target of half**: it is 39% and 26% fewer. The CPU for a call did fall by more than half ([26](026-sixteen-thousand-links.md)).

## Wrong guesses, and what is left

We expected much from slack. But a lost reply is noticed only a round trip and 160 ms after the call, so only links under about 260 ms can repair within a wave of 680 ms.

Six packets are two copies each way and one acknowledgement each way. One copy would make nearly every wave wait. So only the acknowledgements are left:

| Option | Why not |
| --- | --- |
| Let the acknowledgement ride on the reply | quic-go adds one to a datagram only when it is due anyway, and it is due at the second copy, before the handler has replied. |
| Send one QUIC packet twice, so that the copy draws no acknowledgement | The first still draws one, and the sender could no longer see loss. |
| Drop most bare acknowledgements at the socket | About 4.4 packets, by arithmetic. But rates, round trips, loss and silence are all learned from them. |
| Our own packets beside QUIC, with keys from its handshake | Four packets and no goroutines. But the port would no longer be plain QUIC, and we would own the cryptography. |

We built none of these.

## Bursts of loss

At 1% loss in bursts of three, 10 waves of 500 took over 2 s. Those needed a second repair. A message that is lost with all its copies has met a long burst, and the
emulator counts a burst in packets, so its repair met the rest of it. Repairs are rare, so they can be generous: a small one, and the request for it, now get enough
packets to outlast 98% of bursts. Then 5 waves of 1,020 took over 2 s, and the worst 2.2 s
(`-simulate -waves 170 -every 3s -loss 0.01 -burst 3`, seeds 1 to 6). The median is 1.3 s, where [20](020-loss.md) had 1.1.

The last option has since been built: see [29](029-packets-of-our-own.md).
