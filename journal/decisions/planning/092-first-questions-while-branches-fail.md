# First-time questions while branches fail, and on the hardest traffic

## The problem

With 1% of the branches out, first-time questions should have 90% of their rows certain and a p99 of 3 s. [Entry 78](../proof/078-bounding-a-missing-branch.md) had 85 to 88%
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

**The last branches are timed from when the others answered.** Once all but one in 50 have, the round ends when none has answered for a quarter of a second.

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
- These rows also gave the last branches half as long again as the others' bytes had taken. That cost a large round 0.4 s, so we took it out afterwards. As many healthy branches are included without it.
- Guessing from *one* candidate a row, on 600 branches, left 5,775 survivors in one question and took 3.8 s in place of 3.4.
- Shorter names in the second round were not built. A branch could claim an id that is almost another's, and so spoil every honest report.

## Fresh seeds

`treetop lab sim --counters 30000 --seed SEED idle,for=150s load,first=0.9,for=28m,faults=0.01`, with the seeds 9214 and 9215. That is 2,400 branches and 40 operators, who open
four and a half times as many views as in the operators' mix. None was refused, and no answer was wrong.

| First-time | Questions | Median | p99 | Worst | Over 3 s | Rows certain |
| --- | --- | --- | --- | --- | --- | --- |
| small | 1,096 | 0.95 | **2.57** | 7.3 | 4 | 95.7% on both |
| large | 115 | 2.14 | too few | 8.5 | 22 | 93.4%, 90.6% |
| both | 1,211 | 0.98 | **3.23** | 8.5 | 26 | |

Branches of 30,000 counters flatter the rows. With 100,000 (`--seed 9216 idle,for=150s load,first=0.9,large=0.4,for=6m,faults=0.01`), 76 small questions had 95.0% certain, and 72 large ones **86.7%**.
That run has eighteen times the mix's large first-time questions: 18 of them took 3 to 5.4 s, and 3 of its 162 questions were refused.

**The p99 of 3 s is met by small questions, and missed by large ones and by both together.** In the first two runs, 21 of the 22 slow large ones took 3.0 to 3.8 s. On a slow link, a top 1,000 is two
round trips (1.2 s), 7 KB of names (0.43 s) and 3 KB of values (0.2 s) before any ceiling, survivor or key. With two graces (0.5 s) that leaves 0.7 s, or 11 KB, for all of those.
This is the cost of our proof, and no bound on every proof. The two waits of over 7 s were on a few regions, where one branch failed and no other was missing. Such an answer can still be exact, so it waits while there are signs of life.

On 100 real branches with 2% failing, 8 of 58 questions opened their candidates, and no answer was wrong.

## Rows certain

**Large questions still miss the 90% at 100,000 counters**: 91.3% on one seed and 86.7% on another, or about 88% together. Most of the doubt is under prefixes three directories deep, which have 75 to 90%.
So the figure for a run depends on how many such questions it draws. Entry 78 measured that twice the outline buys two or three points, for 200 MB. We built nothing more, and two ideas failed on paper:

- Limiting each branch's small values both by their sum and by its threshold. In the worst questions a branch's sum is 0.65 τ, and its threshold times the rivals is 10 τ, so only the sum binds.
- A sketch of the small values by hash, in place of their sum. At 25 bytes for a directory it lifts each rival by 0.14 τ, which is what weighing gives for one byte.

A branch of 5 million counters has more in its small values than one of 100,000, so expect fewer certain rows there. We could not measure that.

## The hardest traffic

`treetop lab sim --counters 30000 --seed 9201 --shape SHAPE idle,for=2m load,large=0.2,for=6m`: 2,400 branches, all up. The rows with 13 small questions are from `load,first=0.4,large=0.2,for=150s`,
which had no incident. **So few questions can show a miss, but cannot confirm a p99.** The targets are a median of 2.5 s and a p99 of 6 s for small questions, 12 s for large ones, and 4 GB.
"Held" is the most that the scheduler held, which leaves out the connections and garbage.

| Traffic | Small: questions, median, worst | Large | Refused | Held, GB |
| --- | --- | --- | --- | --- |
| `crowded-disjoint` | 28, 1.59, 2.6 | 4, 2.97, 4.6 | **1 small** | 2.8 |
| `compound` | 29, 1.45, 2.9 | 4, 2.50, 3.4 | **2 small** | 2.6 |
| `crowded` | 13, 0.94, 2.7 | 5, 2.80, 3.8 | 0 | 1.9 |
| `crowded-churning` | 13, 0.86, 3.2 | 5, 2.65, 3.2 | 0 | 2.2 |
| `scattered` | 13, 0.95, 3.0 | 5, 2.48, 3.8 | 0 | 1.9 |
| `shallow-buried` | 13, 0.86, 2.8 | 5, 2.02, 3.2 | 0 | 1.9 |
| `crowded-buried` | 13, 1.34, 3.5 | 5, 2.57, 3.6 | 0 | 2.6 |
| `crowded-shallow` | 13, 0.95, 2.3 | 5, 1.68, 2.9 | 0 | 1.5 |

Every question that was admitted is well within its target, so at this size no case is bound by the slowest link. The most bytes that we saw were for a top 10 by requests under the widest prefix of `crowded-disjoint`:
a mean branch sends 32 KB of ceilings, and it takes 3.3 s.

**But a refusal is an infinite wait, so two shapes miss the p99.** Those came at the height of an incident. On `compound`, the rule that refused them was the port's, while the links had room.
We have built nothing against that. Jobs also held 1.5 GB then, which is over their usual half. On `crowded-disjoint` a view has up to 10,000 names, and a report takes 8 bytes for each although nearly all are 0.

With three times as many first-time questions (`first=0.6`, seed 1), `crowded-disjoint` at first had 22 infinite waits among 105, and waits of 14 to 18 s. A familiar question had sent 68 KB of
new names down every link, as whole ids, because its base came from a second round. With "Send all names anew and short…" and the other changes of that time it had 8 refusals among 98, and a worst wait of 6.9 s.
