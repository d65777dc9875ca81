# Bug 1408: much jitter made a test overrate a link

**How it showed.** In the simulation, 200 links had 256 Kb/s upwards, a bucket of 11 KB, and 512 in the roster. With 100 ms of jitter, 17 were rated at 273 to 309 Kb/s, and calls then took up to 58% of them. With 30 ms, none passed half.

**Found by** a model that gave the lab's links jitter.

**Cause.** A test takes the rate from the packets since the link fell behind. Behind a bucket those are few, so jitter is a large part of their time. And packets that the bucket had passed, but were overtaken, counted among them.

**Fix.** If any packet was overtaken, the result is at most what the link let in of the test's second half, from its first drop there. That goes by the order and the times of sending, which jitter cannot change.

**Cost.** On 4,800 simulated links of six shapes, with 5 to 250 ms of jitter, 177 had been rated over 6% too high, by up to twice. None is now. Mean rates are up to 2% lower at 5 ms, 6% at 100 ms, and 14% on right rosters at 250 ms. A link that drops nothing of a test has no such check.

**What failed.** We lengthened a test's times by twice the longest overtaking that it saw: 4 links still passed half, by up to 51%. Counting falls of the delay too, and taking four times that up to 100 ms, left 3, by up to 56%. That also rated right rosters a quarter lower with 30 ms of jitter. Neither was kept. A longer test would be surer, but passes the share itself ([bug 124](124-the-first-test-drops-packets.md)).

**Test.** `protocol.TestTheShareHoldsUnderMuchJitter`.
