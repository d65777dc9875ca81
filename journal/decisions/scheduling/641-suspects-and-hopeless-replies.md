# 641. Suspects, and replies that cannot come in time

## Who an incomplete answer waited for

We simulated 1,200 branches of 1,000 counters with 24 failing, cores that cost nothing and no rush (seed 11, 441 questions), and logged each call that held a familiar round past 1.2 s.
All but one were to a faulty branch. Lossy, throttled and congested links show only now and then, and the rule of [491](491-waiting-when-incomplete.md) spared them for 110 s in every 120. A hung disk cost 5 s each minute, when its lingering call was cancelled.

| Familiar small, s | p90 | p99 |
| --- | --- | --- |
| before | 1.53 | 5.25 |
| a branch may be left out once for twelve answers, even while it works | 1.23 | 4.69 |
| **and evidence is remembered for two minutes** | 0.98 | **1.57** |

In the last row the faults also began 20 s before the questions, and not with them, so not all of its gain is the rule's. No healthy branch was left out more than once in any row. This is one seed, and misses the target of 1.4 s.

## A question that cannot end in time

k = 10,000 on two links of 128 Kb/s filled them for 67 s, and was then incomplete. A plan's estimate cannot refuse it, since a filter may match nothing. But the first piece of a reply has its size, so the link can tell what it needs.

We first counted a round of leaders three times, for the rounds that follow (`1fb20c0b`), and two branches were told in 0.7 s. Then plans changed to a short first round and a long last one, and that guess would have ended questions that fit.
Now only the reply's own size counts. So one branch is told after a round trip, and several only as the long round begins: after 23 s at 64 Kb/s.

Three times the reply's time was too short a wait to name, since with a wait it travels in the background. Six times is named.
