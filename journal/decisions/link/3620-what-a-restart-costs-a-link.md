# 3620: what a coordinator's restart costs a link

**The problem.** In [a real rolling upgrade](../fleet/3480-the-limit-of-a-takeover.md), questions waited up to 5.4 s for the share of `b2050` and `b1220`. The simulation showed no such wait.
Both links have 128 Kb/s up, and round trips of 490 and 600 ms. A rush leaves such a link little room, and it slows by [a second for each 3 KB](3420-no-room-is-kept-from-a-question.md) beyond.

The simulation charged a restart 6 KB. We logged the packets of the real dial on such a link, and found 16 to 29 KB. An upgrade has two restarts.

1. **Hellos to a coordinator that is down.** A hello is two full packets. QUIC sends it three times in a dial of 5 s, and the next dial follows within a second or two.
2. **Repeats before an answer could come.** QUIC takes a round trip for 100 ms. We dropped early repeats only of the first hello. But when a whole fleet dials, nearly every branch gets a Retry, and its second hello went three times. So did the coordinator's answer and the branch's last flight.

## The decision

- A branch that has another coordinator pings before it dials. It makes one dial in three even without an answer, since a flood can drown those. A branch with no connection dials as before: no question needs its link.
- Both ends drop a repeat that comes too soon, in every flight. A branch waits 1.5 times what the first answer took, and a coordinator a second.

`TestACoordinatorsRestartTakesLittleOfALongLink`, at 128 Kb/s and 600 ms, with a Retry. The bytes include the other connection's beats, and after 6 s a look's echoes, which the test leaves out.

| The coordinator is away for | KB up, before | After | KB down, before | After | Found in s, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 0 s | 15.7 | 8.3 | 12.1 | 4.0 | 2.4 | 3.0 |
| 3 s | 20.7 | 8.2 | 12.3 | 3.9 | 2.4 | 3.1 |
| 12 s | 29.3 | 11.8 | 15.0 | 6.8 | 2.0 | 2.6 |

Each by itself, on an idle link, which also carries 2.5 KB of echoes: the pings took an absence of 14 s from 30 to 16 KB up. The coordinator's rule took the way down from 14 to 6.3. The branch's rule took the way up, with a Retry, from 18 to 14.6. One repeat of the hello still passed, until a flight was given 100 ms in place of 150.

**The limit** is 7.4 KB up: two hellos, and the two padded packets that acknowledge the answer. Less would need a key exchange that is not post-quantum, or no Retry.

**The cost.** A second coordinator is found a round trip later. If a flight is lost whole, a handshake takes up to 1.2 s longer.

## What it does to a rush

`lab sim`, 2,400 stand-ins, seed 770113, the upgrade at 55 s, one run each. It now charges 8.2 KB.

| A restart is charged | p99, s | The longest wait for the share in the slowest rounds, s |
| --- | --- | --- |
| 16 KB | 2.37 | 0.74 |
| 23 KB, and takes 3 s | 2.28 | 0.96 |
| 8.2 KB, on a later build with the early survey | **4.07** | **3.17** |

With the old cost the slow links are full after the second restart, but the wait is far short of 5.4 s.
**And the last row stalls with the new cost:** 9 s after the first stop, on `b1531` alone, though no slow link had over 125 KB. So the handshakes are not the whole cause, and the rest is not traced.
We would look next at the accounts while the parts change: a coordinator that is stopping goes on with its questions, and halves its successor's part.

One real rush of this build, in which the emulator was 14 ms late at the p99: **a p99 of 4.20 s,** against 6.77, with none refused or wrong. The share was in none of the six slowest, and the longest logged wait for it on a slow link was 1.0 s, at half of the share.
Those six were under way at the first stop, and spent 1.4 to 2.9 s between rounds. So **the target of adding under 0.5 s is still missed.** Two earlier runs were void, since their host lost up to 906 s of processor time.

## Not chosen

- *Let a dial wait for room that questions leave,* as a test does. The new process would be ready without those branches, and then take over.
- *Set QUIC's first round trip.* The library takes one only from a token of the same process.

A real rush on 300 stand-ins showed nothing: on a crowded machine the stand-ins' own work spread the bytes out.
