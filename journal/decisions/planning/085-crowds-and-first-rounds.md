# Crowds at the cut, and better first rounds

## The problem

With thousands of keys nearly tied at the cut, answers took up to 30 s or failed. On ordinary traffic a third to two thirds of small first-time questions took a second
round, and a question on a window always did ([08](008-the-catalogue.md), [83](../../checks/083-old-against-new.md)). We printed, for every slow question, its rounds and what had
survived: the item's total, its holders, and what the planner had thought of it. Nearly all of the time was waste.

## What a crowd must cost

In `crowded`, 3,000 keys are equally popular everywhere, and branches' tastes differ with σ = 0.5. Over 2,400 branches their totals differ by 1.4%, and the 100th is 2.5% above
the mean. A proof must bound each of the others to about half of that gap.

- The slowest links cannot stay silent. Their largest values are five times the mean, so as bounds they would add 19% to every total.
- Rounding every value to 2.6% of the mean takes 6 bits each, or about 4 on a slow link if the fast ones send more. That is **2 KB, or 0.13 s at 128 Kb/s**, if both ends already agree on the crowd.
- If they do not, even a list of 3,000 fingerprints takes 14 bits each: **5 KB more, or 0.45 s in all**.

These are estimates for proofs that bound items one by one, not a bound for every protocol. They put the floor at 0.7 to 1.05 s. Names of 6 bytes with exact values take 27 KB, or 2.3 s.
We were sending two to four times that, in three rounds, and a few such questions used up a link's credit for all the others.

Now a first-time question on six or more regions moves 0.2 to 2 KB down and 0.4 to 5.5 KB up for a mean branch, and takes 0.7 to 1.2 s. One region takes 2 to 3 s, since it has a crowd of its own that no view has named.

## What we chose

**A new view borrows from a wider one.** The catalogue's estimate of a crowd member is often off by half, so it cannot say who is in the crowd. The view of all keys knows exactly, and the
branches hold its reports as bases. A first round now takes its totals from those reports and is asked as a difference from them, so a name costs two bits if it is dropped and nothing if it is kept.
[Entry 08](008-the-catalogue.md) rejected sharing *ceilings*, rightly: for a prefix they are left out of the base.

**Names by risk.** A candidate was named if a fixed rule said that it might survive. But a name costs half a millisecond and a second round 600. Now each has a risk, and we take the number of names that
makes the expected wait least. We measured the risk on 384,000 named candidates of four shapes and two real data sets: the odds fell as about the eighth power of the estimate in all but the most doubtful.

**A view may name a whole crowd.** It stopped at 8k + 200 names, and opened the other 2,000 in every question. Names that are only a precaution now wait for a refresh, and a question takes 128 of them.

**Survivors are opened, not reported again.** New reports carried the same names a second time. They are now fetched only if the thresholds are far too high. If keys would be dear, they wait for
the third round and come for the winners alone. Where histograms show many survivors that are not candidates, α may be 0.1.

**Leaders bring keys** if they are all that a branch has, and a branch with a new item under a narrow prefix lists it at once. With thresholds of 0, the others' silence makes its total exact.

**A window borrows the catalogue of all time.** Its scale is unknown, so each branch is asked for a number of ceilings in place of a threshold.

## The steps, with numbers

`treetop lab sim --branches 480 --counters 30000 --seed 1 idle,for=2m load,for=10m`, the seed that we tuned on. A cell is the median and the worst wait of 44 small first-time questions in seconds,
with `+n` infinite, and the share that took one round.

| After the commit | `crowded` | `crowded-churning` | `lopsided` |
| --- | --- | --- | --- |
| before | not run | 1.82, 7.9 +1, 6% | 1.20, 2.1, 47% |
| "Name items by their risk of surviving…" | 1.47, 5.6 +3, 40% | 1.57, 6.9, 27% | 0.96, 1.9, 59% |
| borrowing, and "Let branches with few items list them all…" | 0.99, 5.1, 79% | 1.42, 6.3, 54% | 0.79, 1.9, 72% |

The worst familiar question on `crowded-churning` fell from 27 s to 2 s with the first. With `--hour 1m --today 3h` and `window=today`, the small first-time median on `mixed` fell from 1.48 to 0.77 s,
and 91% took one round in place of none. On `drifting` with `--today 10m` it fell from 1.48 to 1.18 s.

## Considered and not built

- **Finer ceilings, or names with a tolerance.** They would bring a crowd's first report from 27 KB towards 7. With borrowing, that report is sent once, in the background, and they would complicate the proof.
- **A lower α for crowds.** Forced to 0.15, it left the last round as long as before. It was τ that was wrong, not the thresholds: see [86](../proof/086-questions-that-do-not-fit.md).

## Wrong guesses

- We first gave each candidate's risk the width of its own estimate. Thousands of doubtful items then added up, and a top 10 named 1,029 of them. Measured, the doubt hardly matters.
- A branch without a base was allowed fewer ceilings, on the theory that a slightly higher threshold would follow. Where counts are flat it rose threefold, and the thresholds passed τ.
- Borrowing at first reached a quarter of the branches. The lender's names were a byte shorter than the new guess wanted, although only the few that are added can match a stranger.
- Refreshes ran before surveys, and on crowded traffic they could spend all of the allowance first. Now surveys go first.
- Saving the round for new keys left a view that had been empty with reports that named nothing, so a missing branch lost its lower bounds. A coordinator's test caught that.

## Old against new

*Old* is "Test once whether a second was busy", and *new* is "Count hidden survivors when choosing thresholds…". Each ran in its own simulation, and only the new one charges for the
coordinator's cores. Its admission had changed too, so not every difference is the planner's. We had not tuned on these seeds. Every answer was checked, and none was wrong.

```
treetop lab sim --branches 2400 --counters 30000 --seed 8602 --shape SHAPE idle,for=2m load,for=10m
treetop lab sim --branches 480  --counters 30000 --seed 8601 --shape SHAPE idle,for=2m load,for=10m    # drawn: seed 8603
treetop lab sim --data FOLDER --rate 2 --seed 8601 idle,for=2m load,for=1h
```

A fleet has 480 branches unless its row says 2,400, which takes ten times as long to simulate. A cell is the median and the worst finite wait in seconds, and `+n` counts infinite waits.
A run has about 200 questions, or 1,365 on real counts, so **these runs can show a miss, but cannot confirm a p99**. "One round" is for small questions, familiar and first-time.
"Link" is the use of the 128 Kb/s links, up and down. "MB" is the most that the scheduler held, which leaves out the connections and garbage.

| Traffic | | Familiar, small | Familiar, large | First-time, small | First-time, large | One round, % | Link, % | MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `mixed`, 2,400 | old | 0.65, 0.7 | 0.71, 1.1 | 0.84, 1.6 | 2.46, 2.6 | 100.0, 61 | 1.8, 1.8 | 702 |
|  | new | 0.65, 1.3 | 0.73, 1.6 | 0.80, 2.0 | 2.73, 5.1 | 99.5, 83 | 1.8, 2.0 | 671 |
| `crowded`, 2,400 | old | 0.77, 29.1 +8 | 1.33, 3.2 +3 | 2.17, 20.1 +6 | 2.82, 9.0 | 90.2, 26 | 7.2, 5.2 | 2460 |
|  | new | 0.75, 1.5 | 1.17, 1.4 | 0.99, 5.4 | 1.64, 2.9 | 99.5, 72 | 3.0, 2.0 | 2130 |
| `crowded-churning`, 2,400 | old | 0.75, 4.8 +25 | 1.41, 4.5 +4 | 2.29, 14.3 +10 | 3.25, 6.0 | 79.7, 13 | 6.5, 4.5 | 2230 |
|  | new | 0.75, 2.1 | 1.31, 2.0 | 1.07, 3.0 | 2.63, 3.0 | 95.4, 64 | 2.9, 2.1 | 2070 |
| `shared` | old | 0.63, 0.7 | 0.63, 0.9 | 0.65, 1.3 | 1.38, 2.5 | 100.0, 98 | 1.4, 1.4 | 85 |
|  | new | 0.63, 0.8 | 0.63, 0.9 | 0.68, 0.9 | 1.16, 2.3 | 100.0, 100 | 1.7, 1.6 | 97 |
| `mixed` | old | 0.63, 0.8 | 0.64, 0.8 | 0.72, 1.4 | 1.78, 2.6 | 100.0, 75 | 1.6, 1.9 | 131 |
|  | new | 0.63, 0.9 | 0.65, 1.7 | 0.72, 1.4 | 1.65, 2.4 | 100.0, 91 | 2.5, 2.0 | 151 |
| `lopsided` | old | 0.63, 1.0 | 0.67, 0.9 | 0.73, 1.8 | 2.12, 2.8 | 100.0, 66 | 1.4, 1.8 | 97 |
|  | new | 0.63, 0.8 | 0.67, 1.5 | 0.70, 1.4 | 2.26, 2.7 | 100.0, 91 | 1.4, 1.9 | 104 |
| `drifting` | old | 0.63, 1.3 | 0.64, 1.4 | 0.75, 1.5 | 1.74, 2.6 | 98.6, 61 | 1.7, 1.9 | 131 |
|  | new | 0.63, 1.3 | 0.65, 1.7 | 0.70, 1.9 | 1.66, 2.4 | 98.6, 82 | 2.6, 2.0 | 152 |
| `steep` | old | 0.63, 0.7 | 0.64, 0.8 | 0.70, 1.3 | 1.70, 2.2 | 100.0, 77 | 1.5, 1.7 | 112 |
|  | new | 0.63, 0.9 | 0.64, 1.7 | 0.69, 1.4 | 1.62, 2.1 | 100.0, 93 | 2.4, 1.9 | 125 |
| `morning` | old | 0.63, 1.3 | 0.64, 1.6 | 0.76, 1.5 | 1.74, 2.6 | 97.2, 66 | 1.7, 1.8 | 141 |
|  | new | 0.64, 1.3 | 0.64, 1.9 | 0.71, 1.7 | 1.66, 2.5 | 99.3, 86 | 2.5, 1.9 | 163 |
| `buried` | old | 0.63, 0.8 | 0.64, 0.9 | 0.75, 1.4 | 1.69, 4.4 | 100.0, 73 | 1.6, 2.1 | 180 |
|  | new | 0.63, 0.9 | 0.65, 1.5 | 0.74, 1.7 | 1.83, 2.3 | 100.0, 89 | 2.4, 2.1 | 208 |
| `disjoint` | old | 0.63, 0.8 | 0.65, 0.9 | 0.76, 1.7 | 1.70, 3.7 | 100.0, 73 | 1.6, 2.1 | 180 |
|  | new | 0.63, 0.9 | 0.64, 1.3 | 0.76, 1.7 | 1.65, 2.4 | 100.0, 89 | 2.3, 2.1 | 201 |
| `shallow` | old | 0.63, 1.1 | 0.64, 0.9 | 0.75, 1.4 | 1.80, 2.7 | 99.3, 73 | 1.6, 1.9 | 139 |
|  | new | 0.63, 1.0 | 0.65, 1.0 | 0.73, 1.4 | 1.82, 2.3 | 100.0, 86 | 2.5, 2.0 | 175 |
| `young` | old | 0.64, 1.3 | 0.64, 1.5 | 0.73, 1.3 | 1.73, 2.4 | 99.3, 77 | 2.7, 2.0 | 204 |
|  | new | 0.64, 0.8 | 0.64, 1.8 | 0.69, 1.4 | 1.52, 2.3 | 100.0, 95 | 3.0, 2.1 | 204 |
| `churning` | old | 0.63, 1.5 | 0.64, 1.6 | 0.72, 1.3 | 1.74, 2.5 | 99.3, 75 | 2.0, 1.9 | 182 |
|  | new | 0.63, 0.9 | 0.64, 1.8 | 0.70, 1.4 | 1.63, 2.4 | 100.0, 86 | 2.8, 2.0 | 188 |
| `scattered` | old | 0.64, 1.0 | 0.64, 1.7 | 1.30, 2.3 | 2.29, 3.6 | 100.0, 45 | 3.7, 2.5 | 425 |
|  | new | 0.66, 1.3 | 0.64, 2.4 | 0.95, 2.1 | 1.70, 2.9 | 100.0, 70 | 4.0, 2.6 | 420 |
| `compound` | old | 0.64, 1.7 | 0.65, 1.0 | 1.37, 3.9 | 1.97, 4.4 | 89.6, 34 | 3.6, 2.7 | 437 |
|  | new | 0.66, 2.2 | 0.65, 2.0 | 1.06, 2.2 | 2.01, 2.9 | 91.7, 64 | 3.5, 2.7 | 461 |
| `shallow-buried` | old | 0.63, 0.9 | 0.69, 0.8 | 1.15, 4.7 | 1.89, 6.2 | 100.0, 52 | 2.3, 2.7 | 357 |
|  | new | 0.63, 1.1 | 0.68, 1.4 | 0.87, 2.2 | 2.10, 2.9 | 100.0, 73 | 2.5, 2.2 | 389 |
| `crowded` | old | 0.68, 2.4 | 0.71, 9.3 | 1.74, 21.9 +2 | 2.26, 8.3 | 95.8, 31 | 5.0, 4.3 | 586 |
|  | new | 0.67, 1.3 | 0.66, 1.1 | 0.77, 3.1 | 1.46, 2.6 | 100.0, 80 | 3.3, 2.1 | 458 |
| `crowded-churning` | old | 0.68, 3.7 | 0.71, 3.3 | 1.80, 8.1 | 2.28, 7.7 | 80.6, 5 | 5.1, 4.3 | 421 |
|  | new | 0.67, 1.7 | 0.64, 1.7 | 1.21, 2.6 | 1.87, 2.5 | 90.3, 55 | 3.2, 2.4 | 416 |
| `crowded-buried` | old | 0.63, 2.0 | 0.67, 1.8 | 1.60, 5.6 +1 | 2.03, 8.9 | 96.5, 16 | 3.1, 3.9 | 460 |
|  | new | 0.64, 2.2 | 0.64, 1.7 | 1.33, 2.6 | 2.07, 3.1 | 100.0, 43 | 2.7, 3.0 | 515 |
| `crowded-disjoint` | old | 0.65, 3.0 +22 | 0.70, 5.1 | 2.26, 5.8 +6 | 2.38, 12.7 | 83.3, 5 | 3.5, 5.8 | 376 |
|  | new | 0.65, 2.7 | 0.66, 3.8 | 1.38, 3.3 | 2.46, 3.0 | 100.0, 43 | 3.2, 3.8 | 559 |
| `crowded-shallow` | old | 0.64, 1.6 | 0.65, 0.9 | 1.31, 3.6 | 1.84, 2.2 | 96.5, 32 | 2.8, 2.5 | 291 |
|  | new | 0.65, 0.9 | 0.65, 0.8 | 0.77, 2.0 | 1.52, 2.1 | 100.0, 82 | 2.7, 1.9 | 329 |
| drawn 1 | old | 0.63, 0.7 | 0.65, 0.8 | 0.74, 2.0 | 1.61, 1.9 | 100.0, 62 | 1.4, 1.4 | 118 |
|  | new | 0.63, 0.8 | 0.65, 0.8 | 0.69, 1.5 | 1.96, 2.1 | 100.0, 94 | 1.5, 1.5 | 132 |
| drawn 2 | old | 0.64, 0.8 | 0.67, 0.7 | 0.66, 1.4 | 1.66, 1.7 | 100.0, 94 | 1.5, 1.3 | 81 |
|  | new | 0.64, 0.8 | 0.69, 0.7 | 0.69, 1.3 | 1.64, 1.7 | 100.0, 100 | 1.8, 1.4 | 103 |
| drawn 3 | old | 0.63, 0.9 | 0.67, 0.9 | 0.80, 1.7 | 3.06, 3.3 | 100.0, 62 | 1.7, 1.6 | 171 |
|  | new | 0.64, 1.1 | 0.67, 0.8 | 0.74, 1.5 | 2.40, 3.0 | 100.0, 94 | 1.9, 1.8 | 232 |
| drawn 4 | old | 0.63, 1.3 | 0.65, 1.3 | 0.93, 1.6 | 2.69, 3.1 | 96.6, 51 | 1.6, 1.8 | 176 |
|  | new | 0.64, 1.3 | 0.65, 1.3 | 0.85, 1.8 | 2.08, 2.4 | 97.3, 66 | 1.6, 1.8 | 198 |
| Wikimedia | old | 0.62, 0.7 | 0.62, 1.3 | 0.64, 1.3 | 1.01, 2.8 | 100.0, 82 | 1.0, 1.4 | 52 |
|  | new | 0.62, 1.2 | 0.63, 1.3 | 0.63, 1.3 | 0.67, 2.5 | 99.9, 92 | 1.0, 1.4 | 53 |
| NASA | old | 0.63, 1.3 | 0.63, 1.3 | 0.63, 1.4 | 0.69, 1.7 | 99.7, 91 | 1.4, 1.5 | 52 |
|  | new | 0.63, 1.3 | 0.63, 1.3 | 0.64, 1.3 | 0.65, 1.3 | 100.0, 98 | 1.5, 1.5 | 52 |
| Names | old | 0.62, 1.3 | 0.62, 0.7 | 1.14, 2.0 | 1.34, 2.8 | 99.6, 29 | 1.2, 1.2 | 26 |
|  | new | 0.62, 0.7 | 0.62, 0.7 | 0.63, 1.5 | 0.75, 2.9 | 100.0, 88 | 1.3, 1.2 | 28 |
| Words | old | 0.62, 1.3 | 0.62, 1.2 | 1.14, 2.1 | 1.48, 6.5 | 99.7, 25 | 1.3, 1.4 | 37 |
|  | new | 0.62, 0.8 | 0.62, 0.9 | 0.67, 1.8 | 1.48, 3.6 | 100.0, 76 | 1.4, 1.5 | 40 |

The drawn shapes are `mixed,skew=0.96,age=114m,uneven=0.9`, `shared,skew=0.77,age=87m,uneven=0.8`, `mixed,skew=0.57,age=143m,sizes=0.6,taste=0.6,uneven=1.7`, `buried,skew=0.84,age=201m,churn=25,sizes=0.5,taste=0.5,uneven=0.6`.

## What is still missed

- **Large familiar questions are slower at worst on ordinary traffic**: 1.5 to 1.9 s, where they took 0.8 to 1.6, against a p99 of 1.5 s. A large first question now names little more than k items
  and opens the rest, so the second sends those names. Counting each name at a quarter of its cost gave 1.3 and 1.1 s on `mixed` and `steep` but 1.75 s on `lopsided`, and added 0.4 s to the
  median large first-time question, so we left it. Better would be to refresh a view after its first question, and not only after its second.
- **`compound` has 92% of small familiar questions in one round**, against 95%, and `crowded-churning` 90 to 95%. A key that climbs past τ within a minute is still far down every branch's list, below what the
  branch watches. Naming all that is near the cut, from three quarters of the slack or from half of it, gave 92% both times. At 3,000 updates a second it was 93%, so small counts are not the cause.
  It needs a deeper watch on a few fast links. The second round is short: the worst wait was 2.2 s, against a p99 of 1.8 s.
- **`drifting` has 98.6%**, which is two questions, against 99%.
- **One large first-time question on `mixed` at 2,400 took 5.1 s**, against a p99 of 4.5 s. It chose α = 0.6, and 1,164 fingerprints survived.
- On `crowded-disjoint` and `crowded-buried` the worst familiar questions take 2.2 to 2.7 s, and 3.8 s if large.
- The slowest uplinks carry up to 0.9% more of their rate on ordinary traffic at 480 branches, and no more at 2,400. The questions' replies explain a quarter of that, and we did not trace the rest.
