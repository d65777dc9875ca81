# Packets of our own, with QUIC only for the handshake

## The problem

A small call cost the coordinator 130 to 175 µs here and about 250 on real hosts, over half of it inside quic-go, and took 6.4 to 8.2 packets
([25](025-fewer-packets.md), [26](026-sixteen-thousand-links.md)). That set the size of fleet that one coordinator could serve. Both entries ended at the same
wall: QUIC decides when to acknowledge, and gives each connection goroutines that every packet must wake.

We were also using little of it. We had replaced its congestion control, its loss recovery for all but pages, and its timers, and needed a fork to do so.

## The options

| Option | Verdict |
| --- | --- |
| QUIC datagrams, as before | Built and measured: the parent of the commit "Carry calls in sealed packets of our own, and use QUIC only for the handshake". |
| Our packets for calls, beside a live QUIC connection for pages | Not built. It has every cost of the next row but the pages. It also keeps the fork, 65 KB and four goroutines for each link, and two sets of acknowledgements, timeouts and addresses that must agree. |
| DTLS (pion/dtls) in place of QUIC | Not built. It gives each connection goroutines and a channel, which is what we wanted to lose. |
| **Our packets for everything, keyed by a QUIC handshake** | Chosen. Network Time Security (RFC 8915) has the same shape. |

The handshake is where cryptography is hard, and it stays TLS 1.3, with QUIC's proof of address and our limits on floods. What we own is
`packet.go`: the standard library's AES-GCM with a counter for a nonce, and the replay window of IPsec. That window is also the acknowledgement.
Three things that QUIC did had to be written again, each after its RFC: the challenge of a new address, the stateless reset, and a limit on a key's use.
So did pages, which became a window of chunks that are sent again when lost.

In return the fork is gone. We use a tagged release of quic-go, through its public interface.

**The price.** The port no longer carries plain QUIC, so a firewall that allows only QUIC lets a branch shake hands and no more. A packet's
overhead is 64 bytes, where it was 54. Packet numbers and the connection's id are visible, so an observer can follow a branch across addresses.
Nobody outside the project has reviewed the format.

## Packets

Every packet carries an acknowledgement, and the sender says whether it is waiting for one. A small call is then its two copies each way and nothing else.
A beat that is due travels with a request. Packets for each link and wave, both ways, heartbeats included (`-simulate`, 2,400 links, 0.1% loss):

| A wave every | First design | QUIC datagrams | Now | Target |
| --- | --- | --- | --- | --- |
| 4.5 s | 13.4 | 8.2 | **6.1** | 6.7 |
| 0.5 s | 8.7 | 6.4 | **4.0** | 4.3 |

## The coordinator's work

The socket's reader handles each packet to its end, and a writer sends what has gathered in one system call. A connection has no goroutine.
Connections whose alarms are close together share a timer; side by side, that alone took waves from 0.225 to 0.188 cores.

`TestLoad`, with a wave of small calls every 0.5 s. The two columns at 2,400 ran side by side. The machine was shared and very busy, so we quote no waits.

| | 2,400, before | 2,400, now | 16,000, before | 16,000, now |
| --- | --- | --- | --- | --- |
| Cores when idle | 0.17 | 0.065 | 0.90 | 0.20 to 0.24 |
| Cores with the waves | 0.89 | 0.25 | 4.5, in [26](026-sixteen-thousand-links.md) | 1.41 |
| For each call | 186 µs | **51 µs** | 140 µs | **44 µs** |
| Live memory | 158 MB | 30 MB | 1,033 MB, in 26 | 149 MB |
| Goroutines | 9,607 | 9 | | 9 |
| From the first connection to the last | 3.3 s | 3.3 s | 24 s | 13 s |

The figures are for one reader. They move with the machine's other work: a call at 2,400 has taken 134 to 193 µs before, and 39 to 59 now. With several readers it took 69 beside 59, and idling 0.096 cores beside 0.066. Nothing here was measured on real hosts.
Connecting took 5 s and 28 s while only 2,048 packets could wait for QUIC. Now 16,384 can.

In the engine, a call had a goroutine and a context. Now the link's callback puts the undecoded reply on a queue, and a few workers decode a batch
and take the engine's lock once for it. Replies of over 4 KB have their own queue, so that small ones do not wait for them. Paged calls go the same way.
On a running fleet of 160 branches (`lab bench --branches 160 --counters 3000 load,for=90s,speed=4`, both at once), the whole coordinator went from 0.25 to 0.14 cores, and the
links from 137,659 packets to 88,691. The median familiar wait was 0.63 s for both.

## Bursts of loss

At 1% loss in bursts of three, the first version was *worse*: a median wave of 1.43 s against 1.27, and twice the calls without a sign of life. The emulator counts
a burst in packets, and QUIC's acknowledgements had been using bursts up. A small message was allowed at most six spare packets, which lose to
one burst in eleven. With the packets that we had saved, it may have twelve. `-simulate -every 3s -loss 0.01 -burst 3`, 2,400 links:

| | Waves | Median | Over 2 s | Calls without a sign, per million | Packets for each link and wave |
| --- | --- | --- | --- | --- | --- |
| QUIC datagrams | 100 | 1.27 s | 1 | 630 | 28.8 |
| ours, six spare | 340 | 1.43 s | 1 | 1,150 | 18.2 |
| **ours, twelve spare** | 1,020 | **0.77 s** | **0**; the worst took 1.76 s | 101 | 28.6 |

The scheduler books two packets for a small call whatever the loss, so a large fleet with such loss can overrun the port.

## Wrong guesses

- We meant to wait for the acknowledgement of both copies of a request. A quick handler replies before the second has arrived, which would have cost a bare acknowledgement. So only the first is awaited.
- The connection's id was to have 32 bits. But anyone can ask for the reset token of an id that is not in use, and could collect a fifth of them in a day. It has 56.
- We expected idle links to become free. They cost about a third of what they did. At 2,400 links, about half of that is the reader waking 250 times a second.
- With acknowledgements so rare, a fast link could send more packets between two than one of them reports, and the rest passed for lost. A receiver now acknowledges every 18 in any case.
