# The one link that held a rush up was testing itself

## The problem

In real rushes on 2,400 stand-ins, one link ended most of the slow rounds, and the p99 was 8 to 35 s. Each such link was slower upwards than its roster. We guessed that a spoilt test had rated it wrongly, and meant to learn rates from real traffic, as BBR does.

## What we found

We logged both ends of every link through a rush of seed 770113: each test's packets, each change of rate, and the account whenever a message had waited a second. The machine was busy, and the emulator up to 270 ms late.

**The guess was wrong.** Believed over real rates had a median of 1.00, a hundredth under 0.80, and at most 1.02. One rate fell in the whole run. The stalled links lost next to nothing and had no queue. Their messages waited in the branch, for the share.

| Link | Waited | Why |
| --- | --- | --- |
| b0149: 411 Kb/s up, policed with 16 KB | 19 s | [The check](460-a-short-check-in-place-of-a-second-test.md) passed, since nothing times the tail that a policer drops. So 60% of the allowance was kept for a long test, which found the same rate. |
| b0534: 128, policed with 60 KB | 19 s | A sender's stall of 0.1 s made the first test show nothing. It was repeated, with 68 KB, and room was kept for that. |
| b1090, in the next run: 145, no bucket | 16 s | The check passed, because the receiver had timed its seven packets in a bunch. |
| b1496 and b0351: 128, shaped with 62 KB | 12 s | [The first test itself](3002-what-the-first-test-costs.md), in the first 15 s of questions. |

The first three came a minute after connecting, which is when that benchmark's rush begins. Only links that are slower than their roster make those tests, which explains the pattern.

## The decision

Nothing may hold questions up on a receiver's word.

- A check passes only if all of it was acknowledged in half of the time that the usual rate needs, by the sender's clock too. The bucket that it must outlast is now guessed upwards. It takes at most half a second of the link, so that it fits beside a full window.
- A first test that shows nothing keeps room for another only if under 8 KB of it arrived. Otherwise the next waits for a pause in the questions.
- A low first result, or one fall to under half, is tested after 3 s and not 20. Each real rush had one such fall, and each was wrong. We tried that for every fall, but a short test cannot tell 150 Kb/s from 200.

| Links that kept room, of 14,400 whose hosts stall for up to | 50 ms | 150 ms | 400 ms |
| --- | --- | --- | --- |
| with the policer's tail counted, which was our first mend | 0 | 2 | 38 |
| **by the sender's clock** | 0 | 0 | 0 |

We did not delete the check, which would be simpler. A link that is throttled during its first test would then stay slow for an hour ([bug 123](../../bugs/link/123-a-busy-link-is-not-retested.md)).

## What was not built

- **Rates from real traffic.** A rate is proved only by bytes beyond a bucket of 64 KB, sent faster than the believed rate. A link at 128 Kb/s may send 160 KB in 20 s, and never has 64 KB ready at once. So real traffic can lower a rate, as it does, but cannot raise one. The padded test stays, and with it [bug 124](../../bugs/link/124-the-first-test-drops-packets.md).
- **A test of the way down.** A quarter of the reference links are faster that way than is believed. But all slow links are sent much the same, and the worst are slow both ways, so no round would end sooner. This is reasoning, and was not measured.
