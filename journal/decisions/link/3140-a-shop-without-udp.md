# 3140: a shop without UDP

**The problem.** A shop whose firewall drops UDP never connected, and so no answer over the fleet had upper bounds. Nor did one whose tunnel drops packets of over 1,200 bytes. At an MTU of 1,232 a shop connected and was late in a third of the answers, and the doctor found nothing.

## What carries the packets

| Option | Verdict |
| --- | --- |
| A second protocol on mutual TLS | Not built. Admission, refusals, stamps, joins, the share and the evidence would all exist twice. |
| **The same datagrams on a TLS stream** | Chosen. The link sees one more field in a route. It costs 76 bytes of headers for UDP's 28, up to 52 for TCP's acknowledgement, and two more round trips for each dial. |
| TCP for small MTUs too | Our plan, and not enough. The manual told shops to open only UDP, and a path that drops long packets stalls TCP as well. |
| **Halves, for a small MTU** | Chosen: 70 lines under the mux, and the link keeps its parity and its measured rate. Smaller pieces in the protocol would have saved some headers, but QUIC's hello needs 1,200 bytes anyway. |

The stream shares port 7070 with HTTP, and is told from it by ALPN at the first read. It reuses HTTP's accounts of strangers. Charging each byte of the inner handshake as HTTP charges headers would have left room for 180 dials at once, so it is charged only until TLS is set up.

## Choosing

One rule: UDP if the longest packet echoes, and TCP only if it opens while no echo comes back. Falling back after some failed dials would have moved part of a fleet to TCP at each restart of a coordinator. The search runs beside the dials, so a shop that has only UDP dials as it did.

Seconds until connected, at 128 Kb/s and 600 ms (`link.TestABranchGetsPast…`, `…FallsBackAndReturns…`):

| The firewall | At the first start | At a later start | If it comes while connected |
| --- | --- | --- | --- |
| no UDP | 9.9 | 2.7 | 14.0 |
| MTU 1,200 | 10.6 | 1.3 | 9.9 |
| only full packets are lost, going up | 10.6 | 1.3 | 23.4 |

The last case at first never fell back. Its repairs filled the share, a search needs 9 KB, and dials are sure of only 8. Each search gave up half-way. An echo now waits for room.

Echoes cost 1,260 bytes each way, and two older tests showed where that matters. When a coordinator's port overflowed, every branch took the losses for its own and sent one, so losses now count only while the port is sound. And five dials at once take over 2 s at 128 Kb/s, so each drew a search, and one crash loop in six reached 50.8% of the link. We first blamed the look after connecting, and then dials that wait for room. Both now wait, but only holding the search back on a busy link cured it: 0 of 110 runs.

## The rate of a stream

We first kept the long test, behind a queue that drops packets after 2 s as a router would. That was wrong. TCP's slow start looks like a link that has fallen behind, while the bucket is still passing everything. And all that the kernel has taken must be delivered, however slow the link.

The kernel's TCP over modelled links, five runs each (`link.TestOverTheKernelsTCP`):

| Link | With the long test: rate, fullest 20 s | Without |
| --- | --- | --- |
| 300 Kb/s behind a bucket of 64 KB, 2,000 in the roster | 350 Kb/s, **58%** | 128 Kb/s, 19% |
| 128 Kb/s policed, 1,000 in the roster | 128 Kb/s, **55%**; 10 KB took up to 10.9 s | 128 Kb/s, 44%; 1.7 s |
| 2,000 Kb/s | 801 Kb/s; 10 KB in 0.72 s | 128 Kb/s; 1.28 s |

So a stream has the assumed 128 Kb/s, or what UDP has measured. That is the trade: a fast shop without UDP is as slow as the slowest links. A test that fits the share of the slowest link has 96 KB, and beyond a bucket of 64 KB, after three round trips of slow start, that proves no more than is assumed. A test that first warms TCP's window is the next thing to try.

A small call at 128 Kb/s and 600 ms, as median and p99 in seconds:

| Loss | UDP | TCP |
| --- | --- | --- |
| 0.1% | 0.64, 0.73 | 0.64, 0.84 to 1.12 |
| 2% | 0.64, 0.79 | 0.65, 2.08 to 2.27 |

## A rush with 5% of the links on TCP

`lab bench --no-udp 0.05` on 2,400 stand-ins, seed 770113. The machine was crowded, and the emulator kept time in none of these runs. No answer was wrong.

| | Median | Over 2.5 s, of 716 | Refused or lacking | p99 |
| --- | --- | --- | --- | --- |
| with the long test | 10.5 s | 563 | 80 | ∞ |
| without it | 1.68 s | 217 | 0 | 19.2 s |
| all on UDP, three runs of nearby builds | 1.48 to 1.52 s | 234 to 253 | 0 to 3 | 14.8 to 23.3 s |

The second run also had other gains that the first lacked. Its slowest rounds mostly waited for links on TCP, which were out of share. The lab's TCP is a model, and errs on the slow side: every loss waits for a timeout.
