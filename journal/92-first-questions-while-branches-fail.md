# First-time questions while branches fail, and on the hardest traffic

## The problem

With 1% of the branches out, first-time questions should have 90% of their rows certain and a p99 of 3 s. [Entry 78](78-bounding-a-missing-branch.md) had 85 to 88%
for large ones and a worst wait of 5.3 s, from 3 to 18 questions. To see more, we made nine questions in ten first-time, and three in ten large:

```
treetop lab sim idle,for=150s load,first=0.9,large=0.3,for=10m,faults=0.01    # 2,400 × 100,000 counters: 135 small and 42 large
```

Fourteen waits were over 3 s, and their rounds showed two causes.

1. **Rounds waited for sick branches, although the answer was incomplete anyway.** The grace ran from when most replies were *due*. A due time allows for every
   byte that is owed to a link, so after a burst it is far too late: a round that moved 120 bytes on each link took 2.9 s.
2. **A large question without a guess sends 18 KB of names in its second round.** They must be whole ids there, since a false match could not be mended. That is over a second of a slow link.
   Under a narrow prefix a branch holds few of those items, and answered with under 1 KB.

## What we chose

**The last branches are timed from when the others answered.** Once all but one in 50 have, the rest get half as long again as the bytes took, or until none has answered for a quarter of a second.

**Candidates are opened instead of named** where that ends the round sooner. A fingerprint costs 2 bytes on the way down, and only its holders pay for an id on the way up.
The proof is the same: a subtotal is as exact as a name's total. The coordinator works far harder on an entry than on a value, so it takes at most 600,000 of them this way.

**A large question guesses if the catalogue has four candidates for each row**, even if its lists do not reach the cut.

## The options, with numbers

The command above, on the seed that we tuned on. A cell is the median, the 90th percentile and the worst, in seconds.

| | Small | Large | Over 3 s | Rows certain | Healthy branches included |
| --- | --- | --- | --- | --- | --- |
| before | 0.99, 2.22, 3.98 | 1.98, 4.37, 7.88 | 14 | 95.0%, 91.3% | 99.97%, 99.96% |
| a fixed grace after the others, and all of a branch's items in the first round if they are fewer bytes than the names | 0.94, 1.26, 2.53 | 1.79, 3.85, 6.02 | 11 | 94.8%, 90.3% | 99.92%, **99.82%** |
| a grace that each reply renews, and opening | 0.98, 1.68, 2.78 | 1.93, 3.18, 6.70 | 8 | 95.0%, 91.3% | 99.96%, 99.97% |
| **and a guess from four candidates a row** | **0.97, 1.69, 2.66** | **2.13, 3.15, 5.35** | 8 | 95.0%, 91.3% | 99.96%, 99.96% |

- Listing everything at once (a changed line of `leaderDepths`) rests on the catalogue's idea of a branch's size. Where that was too low, first rounds took 2 s, and the second was needed all the same.
- A fixed grace ("Time an incomplete answer's last branches from when the others answered") cut off 20 healthy branches in one round that had long replies.
- Guessing from *one* candidate a row, on 600 branches, left 5,775 survivors in one question and took 3.8 s in place of 3.4.
- Shorter names in the second round were not built. A branch could claim an id that is almost another's, and so spoil every honest report.

## Fresh seeds

FRESH

## Rows certain

The earlier 85 to 88% came from few questions. Nearly all the doubt is in those under a prefix three directories deep, which have 75 to 90%, while wide ones have 94 to 100%.
So the figure for a run depends on how many such questions it draws. We changed nothing here. Two ideas failed on paper:

- Limiting each branch's small values both by their sum and by its threshold. In the worst questions a branch's sum is 0.65 τ, and its threshold times the rivals is 10 τ, so only the sum binds.
- A sketch of the small values by hash, in place of their sum. At 25 bytes for a directory it lifts each rival by 0.14 τ, which is what weighing gives for one byte.

A branch of 5 million counters has more in its small values than one of 100,000, so expect fewer certain rows there. We could not measure that.

## The hardest traffic

HARD
