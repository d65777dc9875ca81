# 3621: an echo spoilt a slow link's first test

A new connection sends an echo of full length once it is 2 s old, unless the link is busy. If that fell among the packets of the first test, a link of 32 Kb/s was measured at 20, and called slowed.
The handshake's needless repeats had hidden it, by making the link look busy. `TestASlowUplinkIsKnownSoonAndKeepsItsShare` failed every time [once they were gone](../../decisions/link/3620-what-a-restart-costs-a-link.md).

An echo now waits while a test's packets are leaving.

**A wrong test.** `TestAnIdleLinksTestsAreNoted` gave its branch a certificate of an hour, which ended just before the second test was due. It took the refused handshakes that followed for that test. Its certificate now lasts, so it sees the test itself.
