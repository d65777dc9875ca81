# Hard traffic at 2,400 branches

**At 100,000 counters a branch the targets are missed, and by far.** They are 99.9% exact answers and a first-time small p99 of 6 s, for the rows `compound` and `scattered`, each with 40 operators and two dashboards.
The plan now takes half as much of the worst link, which is not enough. `scattered` meets both targets at 20,000 counters, and so do real counts, on the 51 sites that we have.

## What it must cost

We printed each round's bytes on each link. In these shapes the winners are single branches' own items, so τ does not grow with the fleet: for the top 100 by requests it is 415 to 575.
The thresholds must sum to less, and there are 2,400 of them. So most are 0, and a question on all keys brings a ceiling for nearly every item.

| One view of all keys, on 35,000 to 50,000 items a branch | |
| --- | --- |
| from a mean branch | 45 to 75 KB |
| at the coordinator's port | 110 to 175 MB |
| in its memory, for as long as the view is to stay cheap | 300 to 450 MB |
| of a 128 Kb/s link's share, at best | 6 to 17 s |

Operators ask for two such views, and two more for large k. Dashboards add one for each counter and window. That is more than the links carry in a budget, and more than the coordinator's memory holds.
This is the cost of any proof by thresholds. We know of no bound for all proofs. With more counters it grows: at the full 5 million, such traffic has no cheap proof at all.

## What we chose

**Every link gets the same time.** Thresholds were set by one price, which kept the sum of the links' costs low. But all questions wait for the same worst link, and a busy branch on a slow link sent twice what the
next did. Now each branch takes the lowest threshold that it can send in a common time, and no link counts as faster than the median. One search for that time replaces the price and the trial of four values of α.

| The share of the worst link, for the first view by bytes | Before | After |
| --- | --- | --- |
| `compound` | 28 s | 9 s |
| `scattered` | 20 s | 7 s |

By requests it went from 29 s to 14 to 19 s, since small whole numbers leave little to divide. The runs before had no catalogue yet, which hardly changes these bytes.

**No report is fetched twice for nothing.** A view was made in the background with a deadline of 15 s, without its slowest branches, and beside a question that fetched the same reports.
It now waits for the first survey, has 90 s, waits for all, and gives way to that question. When a view's thresholds are to rise, none falls, which had cost single branches a whole report.

**Fewer names.** A refresh named up to 6,000 items that were only near the cut, and the next question carried 30 KB of them. It now names 500 at a time.

**Zeros take no memory.** A report has 8 bytes for each name, and here most branches hold none of them. Such reports now share one array of zeros.

## The results

All are simulated, one run each, with every answer checked and none wrong. `--settle 45s` lets the links finish their first tests, as they have on real hosts.

| 2,400 branches | Answered exactly | First-time small: median, worst finite |
| --- | --- | --- |
| **3 minutes without dashboards** (`lab sim --seed 112 load,rushes=0s,dashboards=0`, 34 questions) | | |
| `compound`: before, with no settling | 24% | ∞ |
| `compound`: at `bd3e671` | 91% | 6.4, 16 s |
| `scattered`: before, with no settling | 62% | ∞ |
| `scattered`: at `bd3e671` | 100% | 1.3, 9.8 s |
| **3 minutes of the row** (`lab targets --simulate --seed 115 --length 0.3`, at `b15f69f`, 197 questions) | | |
| `compound` | **25%** | ∞ |
| `scattered` | **34%** | ∞ |
| **The whole row, with `--counters 20000 --rate 20`** (seed 116, at `318b5b3`, 1,419 questions) | | |
| `compound` | **73%** | 7.4, 24 s |
| `scattered` | **92%** | 1.4, 12 s |
| `scattered` at `1426bf4`, with `--memory-mb 10000`, of which it used 4.8 GB | 99.6% | 1.3, 3.0 s |
| `scattered` at `fb49eaa`, with shared zeros and the usual memory | **99.93%** | 1.3, **5.6 s** |
| `compound`, likewise | **89%** | 1.9, 18 s |
| `logs`: given names at 51 sites, 30 minutes, 4,162 questions | 100% | 0.63, 2.0 s |

So at 20,000 counters it was memory that gave way: views lost their reports, and each question then sent names and ceilings again.
We found that on seed 116, and have tried the cure on no other, nor at 100,000 counters. The scheduler also changed between those runs.
The first four rows flatter the change, since the runs before began at once. With 20,000 counters every loss was a refusal. With 100,000 there are also answers that are `late`, or `over_budget` for want of memory.
With 160 to 480 branches, no dashboards and 80 operators, `compound`, `scattered` and `crowded` were always exact, and the worst first-time small question took 2.1 to 3.8 s.
We did not run `buried`, `disjoint`, `shallow` or `young` at 2,400 branches.

## What failed

- **A higher α.** We expected α = 0.75 to spare the slow links. With 0.72 in place of 0.58 they sent 2% less, 23,000 fingerprints survived in place of 6,000, and the last round took 26 s in place of 4. It now stays under 0.5.
- **A short first survey** (`8ea7ade`), so that it could go ahead of questions. They waited as long as before. Making it yield, like every other survey, was better and removed a rule.

## What we would try next

- **Memory.** A branch that holds one of the names still has 8 bytes for each. Keep only the values above 0.
- **Prices.** The scheduler has one price for all first-time questions. After a few on all keys it refuses those under narrow prefixes too, which cost a tenth. The catalogue could tell them apart.
- **Shorter fingerprints** for such views would save a third of the bytes, by our estimate. A window's first report could be a difference from that of all time.
