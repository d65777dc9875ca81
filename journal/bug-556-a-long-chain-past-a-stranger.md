# Bug 556 (open): a stranger can keep a branch that has missed six rotations from renewing

**How it showed.** On a simulated link of 128 Kb/s, a stranger sent a copy of each of a branch's packets ahead, as in [bug 120](bug-120-a-raced-hello.md).
Renewals in envelopes got past it in 50 tries of 50 if the handshake had up to six authorities, and in none with seven or more.

**Found by** an attempt to send more authorities in each renewal, for [bug 297](bug-297-back-to-before-a-rotation.md). That was not kept, but a branch that has missed six rotations is sent as many.

**Cause.** QUIC answers the stranger, and the branch gets only the repeats that its own envelopes draw. That is slow, so QUIC sends the long handshake again and again.
Those copies fill the 20 KB of replies that a coordinator keeps, and the grant is not kept.

**Why it is open.** Keeping more would only move the number, and each of 64 unproven handshakes may hold as much. We tried no fix. No answer is wrong: the branch is listed as missing. Issue its identity by hand, or invite it again.

**Test.** `link.TestAStrangerCannotSpoilEveryRenewalAfterMissedRotations` is marked as open.
