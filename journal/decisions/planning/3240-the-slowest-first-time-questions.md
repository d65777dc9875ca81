# 3240. The slowest first-time questions, from a cold start

## The problem

The real rush had a p99 of 3.0 s, where the simulation had 2.4. The simulation had been run with `--loading 25s`, so its links were all tested before the first survey. A real benchmark asks 5 s after the last branch has connected.
With `--loading 0s` the simulation had a p99 of 3.1 s, and 8 of its 15 waits over 2.5 s in the first 8 s.

All figures are from `lab sim --stand-ins 48 --loading 0s` with the benchmark's rush of 2,400 branches. Runs stop at 66 to 70 s, and each was made once. A repair strikes by chance, so two waits more or less are noise.

## The floors

| On the worst link | Bytes down; up | Floor | Before | Now |
| --- | --- | --- | --- | --- |
| a top 10 in the first second | 0.9 KB; 0.6 | 0.7 s, or 1.3 with no catalogue | 2.8 to 3.6 | under 1.7 |
| a top 1,000 of half the fleet, then | 8.3; 5.2 | 1.5 | 5.15 | 2.06 |
| a new dashboard's panel of 100 that needs a second round | about 8 and 8, for all panels | 1.4 to 2.2 | 2.2 to 3.0 | 2.1 to 2.9 |
| a top 500 under a wide prefix, in the rush | 5.3; 2.7 | 1.15 | 2.9 | 2.2 |
| a top 1,000 under the widest, in the rush | 12; 5.2 | 1.75 | 3.4 | 2.5 |
| a top 1,000 beyond the catalogue's reach | 6.5; 5.2 | 2.0 | | 2.4 to 3.1 |

## What each step gained, on seed 770113

| Each row adds to the one above | Over 2.5 s | The eighth longest | The longest | Mean of the 20 longest |
| --- | --- | --- | --- | --- |
| before | 15 | 2.96 | 5.15 | 3.06 |
| the first three changes below | 7 | 2.44 | 3.28 | 2.45 |
| the last two | 4 | 2.28 | 2.91 | 2.26 |

- **[An untested link is planned as slow](../../bugs/scheduling/3242-an-untested-link-was-planned-as-fast.md).**
- **Tests may take 80% of the port, not half,** so those of 2,400 links take about 5 s and not 8. Slow links drop most of a test before it gets there. We ran these two only together: the first second's longest wait fell from 5.15 to 2.06 s.
- **The oldest first-time round may have half of the port.** Shortest first had held a top 1,000 for 0.9 s, and its round fell from 2.07 to 1.49 s.
- **A short job starts behind 6 s of work, not 4, while its links have credit.** Costs are in seconds of the share, and an idle link sends over twice as fast. A dashboard's last panels had queued for 1.2 s. The longest of them is no shorter, but two fewer pass 2.5 s.
- **Links that were untested at the first survey list again with the deep lists.** We printed each survivor of a guess with its sightings. Those of large guesses were on 7 or 8 lists of the 50 that held them, just below the end of the lists of 192 that untested links had sent.
  Those lists stayed until the slow links' outlines were due, 45 s on. Now 3 of the rush's 10 large first-time questions take two rounds, where 7 did.
  [3161](3161-the-simulation-missed-two-stalls.md) took this out with the early survey, and [3441](3441-the-early-survey-again.md) puts both back.

| Other seeds | Over 2.5 s | The eighth longest | The longest |
| --- | --- | --- | --- |
| 385943 | 3 | 1.97 | 2.89 |
| 511873, which nothing was tuned on | 0 | 2.00 | 2.40 |

The whole 110 s of seed 770113 then had a p99 of 2.33 s, and 3 of 716 waits over 2.5 s.

**The lender no longer waits for its last few branches** for more than 3 s. Real runs on a noisy host had no lender after 53 s, and a few links that were out of their share. We infer that its job was waiting for those, and a test shows that it would.
The simulation is unchanged by this. There all the slow links are short of room after the first dashboard, and the lender is ready 22 s after the first question.

On `compound` (as in [3063](3063-the-catalogue-and-third-rounds.md), without the last two changes) seed 4101 had 92 waits over 2.5 s and a p99 of about 18 s. It had had 87 and 19 before that entry's changes, and 111 to 125 after them. Seed 4102 had 42, where it had had 43 and 45.
Those runs differ mainly in how long the links take to work off the first 10 s, so we cannot say which change gained.

## What lost

| | Evidence | Why not |
| --- | --- | --- |
| More parity for first-time questions ([the patch](3240-more-parity-for-first-time-questions.patch), with 4 times) | At 6 times, the 20 longest waits fell from 2.45 to 2.38 s, and 7 over 2.5 s to 5. | A mean slow link carried 121 KB, not 114, and familiar questions' p90 in the rush rose from 1.26 to 1.46 s. At 4 times, near the allowance, large replies took 3.8 s, not 2.0. Real branches are nearer to that than stand-ins. |
| Deep lists three times as long, and estimates that count an item's rarest sighting | Of guesses and second rounds, about as many had survivors. There were 7% more names. | The items that were missed were hidden by short lists, not by long ones. |
| A region's names only to that region | by reasoning | A winner's total is exact only once every branch has said that it lacks the item. A loser that is unnamed elsewhere keeps the others' thresholds, which are why it was named. |
| Units only on links that are faster downwards | by reasoning, from the trace | The way down is never believed to be faster. Units cost a top 1,000 3.8 KB down and save about 3.3 up, and all later increments gain. |

## What is left

Nearly every wait over 2.2 s is now two rounds with a repair in one, or a large question's own bytes. The next step is to overlap rounds: to plan the second when nine tenths have answered the first, so that their repairs do not add up.
Slow links are still sent 20 KB of directories for each counter's outline, where one list could serve both.

## Wrong guess

We expected the cold start to be short of a catalogue. That comes at about the first question. The plans were wrong about the links.
