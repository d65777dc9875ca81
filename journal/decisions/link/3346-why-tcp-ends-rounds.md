# Links on TCP end rounds because of losses, and not of their rate

We suspected the 128 Kb/s that [a stream is assumed to have](3140-a-shop-without-udp.md). So we logged a real rush of 600 stand-ins, with a fifth on TCP: about as many as 5% of 2,400 (seed 385943, one run, on a busy host).

- No link on TCP held a message for the share for 0.7 s, and no rate fell.
- They ended 257 of 465 rounds, and 187 of the 297 rounds of under 600 bytes a branch.
- In those small rounds, the last call's sending took 0.43 s at the median and 0.76 at the ninetieth percentile. That is about a round trip and a timeout of 0.2 s. Fast links were last as well as slow ones.

So a lost segment holds up all that is behind it, and at 0.1% loss one of 120 busy streams is nearly always waiting. The lab's TCP makes that worse than the kernel's, since each of its losses waits for a timeout.

A test of a stream's rate would therefore gain little, and we did not build one. A cure must send the copies of short messages on a second TCP connection, which doubles the tunnels that a proxy holds. That is not built either.
