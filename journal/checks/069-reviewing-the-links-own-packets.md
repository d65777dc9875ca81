# Reviewing the link's own packets

The link layer had just been rewritten ([29](../decisions/link/029-packets-of-our-own.md)). This is a hostile reading of it, and of the engine's and the fleet's
new queues and sweeps. Each defect has a test that failed before its mend.

## Many slow links passed for a full port

A long queue on a fifth of the links counted as an overflow of the port, and during an overflow no fall in a link's rate is believed. If the roster
overrates every uplink, every link queues in every wave. So the rates were never learned, which kept the queues, which kept the overflow.

`go test ./internal/link -v -run Waves -simulate -uplink 0.25 -heavy -links 300 -warm 2s -waves 15`:

| | Median wave | Worst | Links overrated at the end | The port (it has no limit) |
| --- | --- | --- | --- | --- |
| Before | 4.12 s | 11.04 s | 300 | 4 Mb/s |
| After | 1.32 s | 1.39 s | 0 | 1,000 Mb/s |

A link now counts towards an overflow only if its own packets cannot explain its delay: next to nothing came up it meanwhile, and the packet
went down alone or at a rate that samples had borne out. Nor does a delay lower the capacity if less got through than any port carries.
A real port with a long queue (`-heavy -links 200 -port kbps=25000,queue=100000 -waves 12 -every 8s`)
is measured at 21 Mb/s before and after, and one of 12.5 Mb/s at 11. Two options were dropped unbuilt. Counting only packets that had their link to themselves
misses a full way out, where every link is busy. A limit on how long an overflow may last would also end a real one.

That left a fall of all links on the way down. Their queues drop packets together, which is an overflow by the rule for losses, and some runs were still
stuck after 45 s. But a coordinator's train passes its port in one piece, so what a steady one shows is now believed in any case.
About 1 run in 30 was stuck even so, because its train never left: each new doubt put it off, and agreeing samples in between called it off. It now stands, and 531 of 531 runs passed.

## One branch could draw a flood

| 1,000 packets in a second, of | Drew before | Now at most |
| --- | --- | --- |
| signs of life that name one paged call 128 times | 100,398 grants | 150 |
| reports of a lower rate, during an overflow | 2,012 beats | 300 |
| the ends of trains | 670 timings | 300 |

These now share the connection's budget for retries. Acknowledgements, which skip the port's queue, could also make every other link wait up to
a second for each turn. They are now charged only as far as the link's nominal rate calls for them.

## Three tests that failed now and then

- **A slow uplink was not known after 2 s**, in about 1 run of 100 under `-race`. The first guess, that QUIC's closing packet had got into the train, was wrong: a trace
  had failures with it behind. A server's QUIC has sometimes timed nothing by the end of the handshake, and says 100 ms. The coordinator then probed early, the branch repeated
  its nominal rate, and that report, queued behind the train, undid the train. Now the handshake's duration stands in for an untimed round trip, and a report that
  left before the timing cannot raise the rate. 750 of 750 runs passed.
- **A full port brought more copies**, in 2 runs of 87. A few bursts were blamed on the links. I took them for the overflow's ebb, and excused 200 ms more: 8 runs of 250 still failed.
  A list of the slots showed a second, small overflow 400 ms later, of under 6 links in a slot. Losses are now excused for the 2 s until the cut. 217 of 217 runs passed.
- `TestFailOver` read its record while a losing attempt could still write to it.

## The rest

A revocation did not reach a connection that had yet to say hello, until the sweep after it had. QUIC's warning about the receive buffer came from a test's socket; no node prints it.
The case of a wrong roster had been dropped from `TestAQueueOfOurOwnMakingIsNotSilence`, and `FuzzPages` could not see bytes out of order. Both are restored.
`TestAChangeOfRateIsFollowed` passed 3,000 of 3,000 runs.

Reading found nothing wrong with nonces, the replay window, resets, moves or the order of locks. Real nodes of dc36fe0 are told which end to upgrade, both ways round.
In 300 random runs of 120 calls, with loss up to 25%, cuts, copies, reordering, stalls, moves and cancellations, no call was lost, spoiled or served twice.
In 9 of them the backlog took 3 to 8 minutes to clear on a link that had recovered. A train waits for credit, which a backlog keeps spent, so a rate can stay too low for long. That is left.

Branch hosts that all freeze half of the time (`-stall 1s -heavy -links 200`) still pass for a full port, of 34 Mb/s (17 before). That is left too.
