# Bug 556: a stranger could keep a branch that had missed six rotations from renewing

**How it showed.** On a simulated link of 128 Kb/s, a stranger sent a copy of each of a branch's packets ahead, as in [bug 120](120-a-raced-hello.md).
Renewals in envelopes got past it in 50 tries of 50 if the handshake had up to six authorities, and in none with seven or more.

**Found by** an attempt to send more authorities in each renewal, for [bug 297](../security/297-back-to-before-a-rotation.md). That was not kept, but a branch that has missed six rotations is sent as many.

**Cause.** QUIC answers the stranger, and the branch gets only the repeats that its own envelopes draw. Each envelope drew the first reply that the branch lacked, so all those of one round trip drew the same.
That was so slow that QUIC sent the long handshake again and again. Those copies filled the 20 KB of replies that a coordinator kept, and the grant was not kept. From 16 rotations on, the handshake itself ran out of time.

**Fix.** All of it is at the coordinator (`link/envelope.go`).

- Each new envelope draws the next replies. When none is left, it draws those that the branch lacks. The coordinator remembers where each envelope began, by its nonce, so a stranger's copy cannot make the branch skip a reply.
- A handshake keeps 64 KB, which holds a chain of 100 authorities. A branch counts 128 replies. One of an earlier build counts 32, and gets the later ones only once.
- QUIC's probes of another address are not sent. A stranger who copied only the hello made QUIC move to the branch's own address, where its replies named no dial and could not be opened.
  That needed no rotation: it spoiled renewals in 87 of 96 simulated cases on a link of 2 Mb/s.
- Copies that wait for their keys are not charged to such a handshake. The fix's tester found that 40 copies of one envelope used up its 40 KB, after a single missed rotation.
  With real processes, 3 branches of 6 had not renewed after 300 s. Now 4 of 4 did at their first try in envelopes.

These are renewals past a stranger at 128 Kb/s and a round trip of 600 ms, of ten each. The coordinator took 1 s to decide.

| Rotations missed | Before | Now | With no stranger |
| --- | --- | --- | --- |
| 6 | none | 10, in 2.5 s | 10, in 2.8 s |
| 16 | none | 10, in 4.1 s | 10, in 3.4 s |
| 60 | none | 10, in 5.3 s | 10, in 6.3 s |
| 100 | none | 10, in 6.3 s | 10, in 6.2 s |
| 100, with 2% loss | none | 9 | 7 |

So the limit is now that of [bug 407](407-rotations-outgrow-a-slow-link.md), which needs no stranger.

**Tried first.** To drop the replies that the branch has had, and so keep room for the grant, moved the number from 6 to 16. Longer envelopes, which draw three replies each, moved it to 40, but nearly doubled the bytes.

**Test.** In `link`: `TestAStrangerCannotSpoilEveryRenewalAfterMissedRotations`, `TestAStrangerCannotSpoilEveryRenewalAfterManyRotations`, `TestABranchLearnsOfManyRotationsPastAStranger` and `TestAStrangerWhoCopiesOnlyTheHelloCannotSpoilARenewal`.
The tester added `TestAStrangerWhoRepeatsOneEnvelopeCannotSpoilARenewal` and those of `link/security_ports_test.go`.
The first of those hung in one run of a few. The tests' fake clock began in 2000, so QUIC's times were negative, and the zero time of a probe's record lay in the future. A real clock cannot do that. The tests of `link` now begin at the next midnight.

**Cost.** The 64 handshakes whose replies are kept may take about 8 MB in all, in place of 1.3 MB. No format changes.
