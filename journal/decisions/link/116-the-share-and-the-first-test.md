# The share and the first test

## The problem

The rewritten link (`9bef76f`) kept its share with a token bucket. Tests and wrong rates were paid for by a debt, from a guess at the link's own bucket. A simulation showed 55% of an
asymmetric link in use. So we wrote a harder test: every one of the lab's links is saturated from the moment that it connects. 18 of 2,400 went over their share, one to 106%.

A link of 128 Kb/s may carry 160 KB in 20 s, and its bucket can hide 64 KB. So finding it out takes over 100 KB, whatever we do. The question is when to pay, and who waits.

## The share

| | Links over their share | |
| --- | --- | --- |
| A token bucket with a debt (`9bef76f`) | 18 of 2,400 | Its guarantee ends when the rate changes. |
| **An account of the windows themselves** | none of 4,800; the busiest carried 48.8% | Each second's bytes are kept, so a corrected rate just revalues them. |

The account holds part of each window back, and releases it evenly. Six simulated fleets of 240 branches, with 400 operators and rushes, asked 7,491 questions:

| Held back | Refused | First-time small, mean of the worst | Familiar small in a rush, the worst |
| --- | --- | --- | --- |
| 72% | 65 | 8.4 s | 3.6 s |
| 50% | 13 | 4.7 s | 5.8 s |
| 30% | 24 | 4.7 s | 11.9 s |

We took 55%. With the later changes to the link and the scheduler, the worst familiar question in a rush took 1.4 s, in six fleets that included the two worst of those.

## When to test

The hardest case is a whole fleet that boots, with questions 5 s later. These are first-time small questions on 600 simulated branches, as the mean over one fleet of fixed links and two of reference links.

| | Median | Worst | Useless answers of 382 | Busiest link |
| --- | --- | --- | --- | --- |
| `9bef76f` | 15 s | 27 s | 20 | 57% |
| At once, and charged like any burst | 9.8 s | 26 s | 0 | 46% |
| At once, and not charged | 1.3 s | 7 s | 0 | 59% |
| After 10 s, below 1 Mb/s | 13 s | 25 s | 2 | 55% |
| Not during the run: all links have 128 Kb/s | 21 s | 41 s | 3 | 46% |
| **At once; messages go in the test, and it makes the windows smaller** (with the later mendings) | 4.0 s | 15 s | 0 | 45% |

Putting tests off loses, because the first catalogue is then made for the wrong rates. Believing the roster without a test was far worse than any of these ([117](117-what-each-rule-of-the-link-is-worth.md)).
These were switches in the code, and were not kept. All but the last row still had a defect with low rosters (below), so the case against waiting is likely but not proved.
The cold start on reference links is still a miss: about 20 s at worst. Once 30 s have passed it does not show.

## What failed

- **Taking the share of only two thirds of a tested rate,** which is all that a test proves. It is the honest guarantee, but a reply of 2 s then took up to 3 s. So a roster that is a third too high can hide behind a bucket.
- **Telling the planner 128 Kb/s until a link was tested.** The catalogue came out shallow, and minutes later the worst wait in a rush was 9.9 s, not 7.3. It is told the roster's rate.
- **Five bad acknowledgements in a row.** A policer lets a good one through now and then, and links reached 110%. Good ones now only take strikes back.
- **Charging a fast link with a low roster at 128 Kb/s.** Its test then cost 120% of a window, and it stopped for 20 s. We saw it only on 2,400 real branches, though our own simulations had named such links as the slowest.
  Now it pays at the rate that it showed, and no link ever stops: questions keep a tenth of the share.
- **Trusting our own pace.** On real hosts timers are late, so a test at 3 Mb/s went at half of that and passed on a link of 1 Mb/s. A test is now judged as a whole too. Of 500 real branches on one busy machine, 13 then came out over a fifth too low, which holds nothing up.
- **Making way for every later test.** One real link held questions up again and again. We believe that its first test had overrated it, so that it was tested every 3 s, but did not reproduce that. Only a link that is too slow anyway now makes way.
