# Telling the coordinator's port from the links

## The problem

[Entry 71](../scheduling/071-the-coordinators-own-link.md) left a loop: the coordinator's own port drops packets, each link takes that for chance, and all send more copies.
A fixed packet rate guarded it, if the operator knew what to set.

## Options

| Signal | Why not |
| --- | --- |
| The kernel's counts of drops | They see the socket and the local queue, but not a tunnel, a hypervisor or a switch. |
| A rise in all round trips | A queue of 2,000 packets is 14 ms. Busy hosts add more than that. |
| **Many links lose a packet in the same 20 ms** | Chosen. It needs no privileges, and sees any queue that the links share, the socket's too. |

Going out, the fate of every packet is known from its acknowledgement, within 1.8 s. Coming in, a piece of a reply shows whether one before it is missing; for that,
copies got a frame kind of their own. A slot counts links and not packets, so one bad branch cannot lower the capacity. Losses wait outside the links' odds until their
slot is judged. A branch learns the verdict from the next heartbeat. What got through in the slots that overflowed is the capacity. [link.md](../../../docs/internals/link.md) has the rules.

Pacing moved from the socket into the connections. A packet's time of sending is now its true one, and a wait at the port is not taken for a long round trip.

A port is limited in packets or in bytes, and an overflow does not say which. We cut the bytes if the packets were large, and otherwise the packets. A wrong guess is
still right for traffic like that which overflowed.

## What the lab showed, and the tests had not

```
treetop lab bench --branches 300 --counters 10000 --rate 10 load,operators=60,for=40s,incidents=0s,limit=40s --coordinator-port kbps=12500,queue=250
```

That is an eighth of the fleet on an eighth of 100 Mb/s. The first version found the port at once (1.40 MB/s of 1.56), and still only 3 answers of 10 were exact.

**The same mistake had a second form.** A full port also spaces a link's packets out, and each link took that for its own rate. After one overflow a tenth of the links
were thought to have a tenth of their rate, and a minute later they still were. A fall in a rate is now taken back if the port has overflowed meanwhile. The link is timed again 10 to 30 s later.

We also cut the capacity at every overflow. But a coordinator cannot hold replies back, so a caller that ignores the capacity would wear it down to its floor.
It is no longer cut when more than it has got through.

| One run each, on a busy machine; the emulator kept time | Exact answers | Lowest rate of a link, against the truth |
| --- | --- | --- |
| 300 branches, rates not taken back | 3 of 10 | 0.01 |
| 300 branches, now | 10 of 10 | 0.59 |
| 600 branches, 25 Mb/s, 80 operators, rates not taken back | 0 of 26 | not looked at |
| the same, now | 8 of 30 | not looked at |
| 300 branches and 120 operators, now | 2 of 14 | 0.8 |

**The last two are misses.** They ask for more than the port can carry. In the last the port was measured rightly and the links' rates held, but the port was full
throughout and dropped 30% of what came in. The link layer cannot hold replies back: the caller must admit less.

Before this work, with the engine of that time, 600 branches and 160 operators dropped 29% of the packets going out. In no run since was one dropped that way.

## What is left

- A coordinator starts by assuming 100,000 packets a second and 1 Gb/s, so a smaller port overflows once. Growth finds the limit again now and then, by overflowing a little.
- Heavy loss on all links at once passes for an overflow until the usual loss has been learned. In the model, 15% took the capacity down to 72,000 for a while.
- While the port keeps overflowing, a link that has really slowed is not believed, and its share is taken of the old rate.
- Some of the port's losses still count against the links: those in slots that strike too few of them. In these runs the fleet's loss rose to 1.5%, and once to 4.9%, in the first seconds after all had
  connected, and then fell slowly. We did not find out why.
- None of this has run on real hosts, or at full size behind a limited port.
