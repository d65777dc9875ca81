# Crowds at the cut, and better first rounds

## The problem

With thousands of keys nearly tied at the cut, answers took up to 30 s or failed. On ordinary traffic a third to two thirds of small first-time questions took a second
round, and a question on a window always did ([08](08-the-catalogue.md), [83](83-old-against-new.md)). We printed, for every slow question, its rounds and what had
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
[Entry 08](08-the-catalogue.md) rejected sharing *ceilings*, rightly: for a prefix they are left out of the base.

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
- **A lower α for crowds.** Forced to 0.15, it left the last round as long as before. It was τ that was wrong, not the thresholds: see [86](86-questions-that-do-not-fit.md).

## Wrong guesses

- We first gave each candidate's risk the width of its own estimate. Thousands of doubtful items then added up, and a top 10 named 1,029 of them. Measured, the doubt hardly matters.
- A branch without a base was allowed fewer ceilings, on the theory that a slightly higher threshold would follow. Where counts are flat it rose threefold, and the thresholds passed τ.
- Borrowing at first reached a quarter of the branches. The lender's names were a byte shorter than the new guess wanted, although only the few that are added can match a stranger.
- Refreshes ran before surveys, and on crowded traffic they could spend all of the allowance first. Now surveys go first.
- Saving the round for new keys left a view that had been empty with reports that named nothing, so a missing branch lost its lower bounds. A coordinator's test caught that.

## Old against new

TABLE
