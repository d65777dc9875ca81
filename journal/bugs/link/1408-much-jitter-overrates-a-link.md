# Bug 1408: much jitter can make a test overrate a link (open)

**How it showed.** In the simulation, 200 links had 256 Kb/s upwards, a bucket of 11 KB, and 512 in the roster. With 100 ms of jitter, 17 were rated at 273 to 309 Kb/s, and calls then took up to 58% of them. With 30 ms, none passed half.

**Found by** a model that gave the lab's links jitter.

**Cause.** A test takes the rate from the packets since the link fell behind. Behind a bucket those are few, so jitter is a large part of their time.

**Fix.** None yet. We lengthened a test's times by twice the longest overtaking that it saw: 4 links still passed half, by up to 51%. Counting falls of the delay too, and taking four times that up to 100 ms, left 3, by up to 56%. That also rated right rosters a quarter lower with 30 ms of jitter. Neither was kept. A longer test would be surer, but passes the share itself ([bug 124](124-the-first-test-drops-packets.md)).

**Test.** `protocol.TestTheShareHoldsUnderMuchJitter`, which is marked. `TestTheShareHoldsUnderSomeJitter` passes.
