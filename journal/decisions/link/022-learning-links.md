# Learning a link, and keeping to a share of it

The planner sizes each reply by its link's rate, and a round waits for the slowest. So the *worst* estimate among 2,400 sets the wait.

## The rate

The first gauge (b28b0d2) took the median of the last five spacings between acknowledgements. It passed every test on a quiet link. On a busy
machine a heavy wave then took 18 s. We added stalls to the simulation (hosts freeze half of the time) and it showed why.

Heavy waves on 200 links, `-simulate -heavy -links 200 -waves 20 -stall D`. Median wait, and the links whose goodput ended up thought to be under 55%
or over 110% of their rate:

| Gauge | No stalls | Stalls up to 100 ms | Stalls up to 300 ms |
| --- | --- | --- | --- |
| median of five | 1.37 s, 85 | 1.64 s, 134 | 126 s, 33 |
| falls only if all five agree | 1.33 s, 20 | 1.38 s, 117 | 1.61 s, 187 |
| + rises likewise, ignores crossing traffic, allows for jitter | 1.30 s, 0 | 1.39 s, 15 | 1.78 s, 26 |
| + samples end by size; the ends take turns with trains | not run | 1.49 s, 5 | 1.57 s, 4 |

Each is one run, and runs differ by about 0.1 s. The wrong guesses, in order:

- We thought noise would average out. It did not: a lower rate slows the sender, good samples from a slow sender were ignored, and only noise was left.
- The way down read as half its rate with no noise at all. The acknowledgements of a request's parity were queued behind the reply.
- A sample that ends after 100 ms of *arrival* tends to end on a stall. It must end by size.
- Both ends sent their trains at once, and spoiled each other's.
- Rising to the median overshot when two coordinators shared a link, and took 61% of it in at least 7 runs of 100. Rising to the least of the five: none in 160.

The last two showed only when we ran the tests hundreds of times.

## The share

The rule is half of the link over any 20 s. A token bucket with depth B and rate r keeps it if B + 20r is at most 10 s of link. With B = 2.5 s
a burst lasts 4 s and then runs at 37%; a k = 1,000 question that needs 7 s of link would take 12. So we count the window itself, in 41 slots, and a
question may have 8 s at the full rate. That was settled by arithmetic; we did not build the bucket.

The cost is that a long transfer runs in spurts, and could shut small questions out for 12 s. So bulk stops at 80% of the budget. With
large transfers both ways at 1% loss, the busiest 20 s took 42.5% of a 128 Kb/s link, and small calls beside them stayed under 1.2 s.

The meter first counted bytes. When the learned rate fell, what had been sent became a debt, and small calls waited 14 s. It now counts link time.

## Two tests that we had eased

Both had failed, and we had changed the test. A second reader found the link at fault both times, and the first limits are back.

**Small calls beside two coordinators' transfers** must take under 1.2 s. We had checked that for one coordinator only, and blamed credit for
waits of up to 6 s. It was the queue: each sender paced at the whole rate, and the queue was full before either could know.

| Change | Runs that failed | Slowest small call |
| --- | --- | --- |
| none | 30 of 30 | 3.1 s |
| a long transfer keeps to its part of a round trip's bytes | 5 of 100 | 1.7 s |
| + small messages keep their parity when it is a long transfer that spent the budget | 2 of 600 | 1.22 s |
| + the packet about to go counts too | 0 of 1,000 | under 1.2 s |

With two coordinators a lone 100 KB reply at 128 Kb/s now takes 29.9 s instead of 24.4, and 500 KB takes 188 s instead of 186.
Holding back every message of over 2 s made 50 KB take 7.8 s instead of 4.0, so those that fit one budget still burst.
**That leaves a miss:** when both coordinators burst at once (20 or 45 KB each), a small call takes up to 2.5 s.

**A fall from 2 Mb/s to 128 Kb/s** must be learned within 10 s of a transfer. That failed in 1 run of 1,400, and we had made it 30 s.
A train sized for the old rate gives one sample in 1.25 s, the two ends take turns, and each needs five in a row. One spoiled train is
enough to miss: the slow runs took 11 to 16 s, and meanwhile the share is a share of the old rate.

We tried letting three alike samples below an eighth of the rate decide. The limit then held in 4,000 runs of 4,000. But stalling hosts
produce such samples too: one of four runs of heavy waves with `-stall 1s` had a median wait of 84 s instead of 2.5. We took it out.
**This is a miss.** The test keeps its 10 s, and fails in 1 to 4 runs of a thousand. In the trials its second half, the rise, also failed once in 12,000.
The explanation above was only a part of the cause: see [24](024-bunched-acknowledgements.md).
