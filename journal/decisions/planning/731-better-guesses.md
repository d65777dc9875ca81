# 731. Better guesses: regions, sure losers and short lists

## The problem

On [the whole fleet](../../checks/692-the-whole-fleet.md), 59 of 199 guesses needed a second round, often for a handful of survivors. We printed each survivor beside its estimate, on the questions of [730](730-what-a-first-question-costs.md#fewer-numbers).
Nearly all were a region's items, estimated at about half of their totals. A region has few long lists, so what its short ones hide is often on none.
Meanwhile items that every branch holds were named down to a third of τ, though they survive only from about 0.85 of it.

## Each change

1,200 branches. A cell has the mean rounds and names. We tuned on the seed of the first five rows.

| | Small | Large |
| --- | --- | --- |
| before | 1.30; 156 | 1.67; 1,987 |
| **an item on many lists needs no name unless it nearly survives** | 1.30; 140 | 1.67; 1,919 |
| the same, bolder, with more of the regions' items | 1.40; 136 | 1.83; 1,873 |
| the second row, and the deep lists spread evenly over the regions | 1.30; 137 | 1.67; 1,886 |
| the second row, and **an item whose holders share a region is estimated for all of it** | 1.20; 136 | 1.67; 1,867 |
| on a new seed: neither | 1.30; 141 | 1.83; 1,897 |
| both | 1.30; 127 | 1.58; 1,861 |

In the last row one small question gained a round and one lost one, so we then made the first rule a little more careful. We also bounded the second, which would have taken a key of two neighbours for their whole region's.
It needs the roster's label `region`, and does nothing without. Before it we named every such item from 0.6 of the cut, in second rounds only. That took large questions from 2.00 rounds to 1.75, but with a fifth more names.

On `morning` traffic, whose leaders change, the same share of familiar questions took one round with these rules as without (300 branches, seed 7304).

**A branch with few items lists them,** also where the catalogue expects many or knows nothing. Simulated with the operators' mix, second rounds fell from 11.2% to 9.6% of all questions on 80 branches of 500,000 counters,
and from 4.5% to 3.3% on 200 of 30,000. The slowest links carried 1.4% more. The p99 went from 2.93 to 2.79 s on the first, and **from 2.24 to 2.36 s** on the second.

## The everyday benchmark

Simulated, with every answer checked. The second column has 730, the first two rules, and changes to the link and the queue of the same day.

| Seed | `410c2c12`: p99; worst; mean of first-time large | Since |
| --- | --- | --- |
| 280102 | 5.70; 14.5; 4.54 | 5.66; 13.1; 4.12 |
| 730001 | 2.04; 2.87; 2.07 | 2.04; 2.70; 1.91 |

**The p99 has not moved, and the hard seed still misses 4 s.** With 80 branches a region has one or two. On that seed one large branch on a slow link runs out of its allowance, and half of what large questions on a few regions take from it is its winners' keys.

[714](../../checks/714-the-everyday-benchmark-again.md) found first-time filtered questions slower than at `fa30eee2`. The analysts' questions of those two seeds, simulated without other load on branches of a million counters, take the same rounds and waits in both builds.
Six cold questions on flat counts were 0.2 to 3.2 s quicker than at `fa30eee2`. So we found no cause in the plan, and did not look under load.

## What lost

- **Naming runners-up by the catalogue's keys** (`9306902b`) saved 6% of a slow link's way up in small scopes, and no wait.
- **Keys in one branch's first round, when it wants other counters too,** saved 1.2 KB and 0.1 s.
- **Fewer names for the slow links.** A loser need not be named everywhere. But most names are there because the estimates are in doubt: with only the slowest fifth's thresholds, the top 1,000 still took 2,700 of 3,350. We did not build it.
- **A deeper catalogue.** We reckon that six times the reach would save one first-time question in eight a round. Narrow prefixes would still take two, and they are over 1% of a rush.
- **Cells in a window's first report** (`0123da00`). We expected a tenth off a dashboard's first poll. On 200 branches a slowest link's ceilings fell from 9.8 to 8.5 KB, and the waits stayed as they were.
