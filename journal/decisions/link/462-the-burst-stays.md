# The burst stays at 40%, and a throttled message goes in trains

## The question

The promise is half of a link over 20 s, and a rush lasts 15 s. A question may take only 40% of an allowance at once. Would more be faster?

## What we found

Hardly. With a part *k* held back, a rush has had 0.95 − *k*/4 of an allowance by its end: 0.81 at 55%, and 0.86 at 35%. Only a demand between those gains. And the link's own rate binds first, since 40% and what is released meanwhile last over 5 s.

| Held back; [`TestRushes`](461-what-parity-is-worth.md) at 80 links, p99 in seconds | `-bytes 0.6`: all | small | large, p90 | `-bytes 1`: all | familiar |
| --- | --- | --- | --- | --- | --- |
| **55%** | 7.2 | 8.1 | 12.3 | 15.7 | 0.76 |
| 35% | 8.0 | 10.6 | 10.5 | 14.5 | 0.77 |
| 20% | 7.1 | 9.7 | 9.6 | 14.1 | 1.23 |
| 10% | 7.0 | 9.9 | 9.5 | 14.0 | 1.86 |

With the new parity, 35% gave 3.3 s and 55% gave 3.4. A larger burst helps the large question that takes it, and the small ones that follow pay. At 35 to 45% a long message behind short ones also missed the 25 s of `TestShortMessagesDoNotStarveALongOne`.
And it holds a shop's whole link for longer. We expected this to be the largest gain after the second test, committed it, and took it back.

## A hole that it showed

At 35%, `TestTheShareHoldsWhenALinkSlows` failed. Once the share binds, packets leave one by one, and a link that has slowed to any rate above that trickle delivers them all on time. The old quota passed only because the test's rates were below its trickle.
From 2 Mb/s to 700 Kb/s it used **56.5%** of the link, and the test now has that case.

So a long message that has had to pause goes on only when there is room for a quarter of a second of the link, and sends that at the full rate. Real traffic then tests the rate all the time.

Three smaller faults showed as timings moved:

- Packets that had queued, but all arrived, counted as if the link had kept up. A link of 128 Kb/s was rated at 143.
- A short test passed only if half of it had been timed, but its first acknowledgement may cover more than half. A mended link stayed slowed for 45 s. A third is now enough, if half has arrived.
- A short test waited up to 20 s for room, and a link could take 17 s to be believed again. It waits 10.
