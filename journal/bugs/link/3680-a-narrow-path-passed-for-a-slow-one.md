# Bug 3680: a narrow path passed for a slow one

**How it showed.** After [bug 3582](3582-a-narrowed-path-was-found-late.md), a slow link whose MTU fell to 1,200 while it was being asked still took 30 to 140 s to fall back. Its branch was `late` all that time.

**Cause.** The lost long packets were read as a link that had fallen behind, so its rate went to the floor. The share then had no room for echoes and handshakes, and nothing else could carry a long message.

**Fix.** An end that loses three long packets in a row, while short ones arrive, halves the long ones on the connection that it has. Those losses are no sample of the rate.
A full queue also drops long packets first, so halving stops, and rests for 5 s, if the halves are lost too. The branch still finds `udp-split` by echoes, since its next handshake needs that, but no call waits for it.

| Median seconds until a coordinator has `udp-split`, of two that ask | 128 Kb/s | 512 Kb/s |
| --- | --- | --- |
| Before | 48 | 37 |
| One finding serves every coordinator (not kept) | 35 | 32 |
| Halving | 10 | 7.5 |

With halving alone, 2 of 24 took 73 s, since the losses were over before the branch could look. So it now also looks while either end halves.
A path that narrowed during a first short test still got a third of its rate, and a call took 14 s. That test now carries no piece longer than its padding.

**Cost.** A halved packet has 34 more bytes, or 54 with IPv6, and two chances of loss. A burst that takes only long packets starts a minute of that. The simulation's links do not halve.

**Test.** `protocol.TestCallsGoOnWhenAPathNarrows`, and `link.TestABranchThatIsBeingAskedFallsBackToEachCoordinatorSoon`, which now has slow links too. The meddler of the security tests took a half for a handshake's packet and passed it on, so [bug 120](120-a-raced-hello.md) seemed partly mended. It now drops halves.
