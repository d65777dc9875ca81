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
One case remains: two coordinators that both fill the link can hold a small call for up to 6 s.

## Silence

Heartbeats from the branch cannot show a cut on the way down. Missing three in a row at 1% loss is also a false alarm every ten minutes in a fleet.
So the coordinator sends, QUIC's acknowledgement answers, and 24 probes must go unanswered. On the simulated clock, at 128 Kb/s and 600 ms:

| What | Measured |
| --- | --- |
| A cut is noticed after | 2.6 to 4.8 s |
| Its end is noticed after | 1.1 s |
| False alarms in 48 hours at 1% loss | 0; 1 with bursts of 3 |
| Idle traffic with two coordinators | 58 B/s up, 70 B/s down (0.4%) |
| A killed and restarted coordinator has the branch back after | 3.4 to 4.5 s |

The first link took 30 s to notice a restart. QUIC sends no stateless reset for a packet of 42 bytes or fewer, so a branch now pads its probes.
