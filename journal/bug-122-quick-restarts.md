# Bug 122: quick restarts of a branch went beyond the share (partly open)

**How it showed.** On saturated links, a restart every 8 s took up to 82% of a link, and one every 3 s up to 110% ([journal 211](211-the-share-across-restarts.md)).

**Cause.** A new process inherited at most 40% of an allowance, whatever had been carried. Nobody counted what was on its way at a crash, and a process that died during its first test made another at once.

**Fix.** A coordinator remembers each of the last 20 seconds, and the branch inherits all of it. A connection that begins within 20 s of the one before is also charged a round trip of the link, has no burst until the branch has reported, and puts its test off.
Beside handshakes, restarts every 0.3 to 3 s now take at most 47% of a link with up to four coordinators, where they took up to 120%. A hello is no longer repeated within a second.

**Still open.** The handshakes. A new process must dial before it can be told anything, and QUIC takes a long link's delay for loss, so a handshake takes up to 12 KB. We measured these parts of a full link of 128 Kb/s:

| A restart every | 1 s | 3 s | 5 s | 8 s | 21 s |
| --- | --- | --- | --- | --- | --- |
| One coordinator | 85% | 38% | 37% | 41% | 46% |
| Two | 100% | 76% | 45% | 47% | 45% |
| Three | 100% | 100% | 67% | 55% | 45% |

Making the dials take turns did not help. A process cannot tell its first start from its twentieth, so it would have to wait many seconds at every start, or keep the times of its starts on disk. The second is left to try.

**Test.** `TestRestartsEverySecondKeepToTheShare`, `TestACrashLoopKeepsToTheShare`, and `TestTheHandshakesOfACrashLoopKeepToTheShare`, of which two cases are marked.

**Cost.** A branch that restarts on a full link gets no fresh burst, and one that does so every second may answer nothing. If its link must be tested afresh, that takes 20 s, in which the link counts as 128 Kb/s.
A lost hello costs 1.4 s, where it cost 0.2 s. A first beat has up to 42 more numbers.
