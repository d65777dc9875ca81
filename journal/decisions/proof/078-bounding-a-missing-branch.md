# Bounding a missing branch under any prefix

## The problem

With 1% of the branches out, only 67% of a first-time answer's rows were certain. The target is 90%.

We printed, for each such answer of a simulated fleet, its cut τ, the sum of the missing branches' thresholds, and where each bound came from.
That was 2,400 × 30,000 counters, with 63% of the rows certain. The loss was not spread evenly:

| Question | Missing thresholds ÷ τ | Largest unlisted bound ÷ τ | Certain |
| --- | --- | --- | --- |
| top 100 under `/video/` | 0.01 | 1.00 | 99 |
| top 100 under `/img/4/black/` | 0.34 | 2.1 | 43 |
| top 100 under `/docs/b/coffee/` | 46 | 248 | 2 |
| top 1,000 under `/img/1/blue/` | 1.9 | 10 | 93 |
| top 200 of one region, with 1 of its 50 branches out | 0.00 | 4.8 | 22 |

1. **A narrow prefix is bounded by the threshold of all keys**, which can be many times its τ.
2. **Ceilings do not say which prefix they are in.** A large item from elsewhere was the rival, at about five times the thresholds.
3. **One large rival spoilt every row below it**, although one item can push only one row out.
4. **A report borrowed from the view of all keys** was made for the fleet's top 100, and says little about a region or a top 1,000.

Branches that were never listed played no part. The lab counts rows, so the tenth of the questions that are large have over half of them.

## What we chose

**An outline.** The coordinator names the directories that the catalogue shows, and each branch sends the ceilings of its largest few items in each, with a threshold
and the sum of the rest. It is part of the survey, so it has the listing's snapshot. That answers 1 and 2.

**Counting rivals.** A row is certain if fewer than k items could rank above it. That answers 3.

**Weighing.** The thresholds of 24 branches are added to every rival. But under a narrow prefix those branches have only a few small items, and cannot lift a hundred rivals at once.
To push out the row that is *m* places above the cut, *m* rivals must each be lifted past it, which takes about 0.4 τ *m*²/k. For a tenth of a top 1,000 that is 4 τ in all,
where the thresholds alone had to sum to less than 0.08 τ.

**Judging again** with the listings, if borrowed reports leave many rows in doubt. That answers 4. It names an older snapshot, and smaller counts would flatter any answer,
so it needs a gain of a twentieth of the rows, and a total that has grown by less than half. A view's own last report is never replaced.

[The proof](../../../docs/internals/proof.md#more-certain-rows) has the arguments. A certain row may now be below `unlisted_upper`.

## The options, with numbers

`treetop lab sim --branches 600 idle,for=90s load,operators=200,first=0.6,large=0.3,for=4m,faults=0.01`: 100,000 counters each, and about 115 small and 54 large first-time questions.
No answer was wrong. Each row but the first is the commit "Bound a missing branch by an outline of each directory", or a draft of it, with a line or two changed.

| Rows certain | Small | Large |
| --- | --- | --- |
| before | 73% | 54% |
| a deeper listing: all the bytes in one directory, with counting, weighing and judging again | 81% | 75% |
| outlines alone (no `strongest`, no `judgeAgain`) | 84% | 61% |
| and counting, and judging again (`Thorough` false) | 92% | 83% |
| **and weighing: as chosen, 56 KB** | **94%** | **92%** |
| 32 KB | 91% | 88% |
| 112 KB | 96% | 94% |
| ceilings by the power 0.85 of a directory's keys, or 1, in place of 2/3 | 93%, 93% | 92%, 91% |

The division among directories hardly matters. Each doubling of the size buys three points.

On the whole fleet, with `idle,for=120s load,operators=400,for=4m,faults=0.01`:

| 2,400 × 100,000 counters | Small | Large | Small: median, worst | Large: median, worst |
| --- | --- | --- | --- | --- |
| seed 1, without weighing | 95% | 57% | 1.06, 3.1 s | 1.9, 4.2 s |
| seed 1 (98 and 11 questions) | 95% | 85% | 1.06, 3.1 s | 1.7, 4.2 s |
| seed 2 (105 and 18), with the coordinator's cores modelled | 94% | 87% | 1.34, 4.2 s | 2.6, 5.3 s |
| 40 operators after `idle,for=150s` (25 and 3), likewise | 94% | 88% | 0.94, 2.8 s | 2.6, 2.9 s |

Over all first-time rows both seeds with 400 operators give 89%, so the target is missed by a point there. On 128 real branches, with one out, it was 99.6% and 98%, where the first design had 77% of the small questions' rows.

Other traffic, with `idle,for=100s load,operators=200,first=0.5,large=0.15,for=150s,faults=0.01`. The presets have 300 × 30,000 counters. Cells are small and large first-time questions.

| Traffic | Before | After |
| --- | --- | --- |
| `shared` | 98%, 97% | 100%, 99% |
| `lopsided` | 87%, 80% | 100%, 100% |
| `drifting` | 74%, 65% | 98%, 95% |
| `buried` | 72%, 70% | 97%, 95% |
| `disjoint` | 75%, 70% | 97%, 94% |
| `churning` | 76%, 69% | 98%, 95% |
| `young` | 80%, 74% | **84%, 82%** |
| Wikimedia | 100%, 100% | 100%, 100% |
| American first names, 1 of 51 states out | 67%, 51% | **89%, 77%** |
| words, 1 of 50 languages out | 44%, 41% | **72%, 80%** |

## What it costs

- **Links.** A full outline is about 45 KB up and 22 KB down for each counter. Once an hour that is 0.2% of a 128 Kb/s link, and it is never more often than every 20 minutes.
  Under the loads above, link use moved by half a point at most. A coordinator without a disk takes 7 s of such a link within its first two minutes.
- **Memory.** About 220 MB for two counters at 2,400 branches. The survey books 570 to 730 MB while it runs. With 40 operators the scheduler held 1 GB at most, and a slow link was 2% used.
- **Waits, for a while.** A survey with full outlines takes 27 s of the port's background share at 2,400 branches, once an hour for each counter. Two first-time questions that came during one
  took 4.1 and 3.8 s, against 2.8 and 2.9 s without. Surveying a part of the fleet at a time would spread that. It is not built.
- **The branch.** 1.5 s for 5M keys on a busy machine (`BenchmarkByDirectory`). It reads few keys, since a directory is a range of a key file.

## What is still missed

[Entry 92](../planning/092-first-questions-while-branches-fail.md) has more questions, and takes up the waits.

- **A top 1,000 under a prefix three directories deep** has 70 to 90% certain. Its cut is among the regions' items, where 24 thresholds of 100,000 counters outweigh it.
  By the table, 90% for the large questions of the whole fleet takes about twice the bytes, and so 200 MB more.
- **Young counters** outgrow a listing every 90 s, and get only short outlines. Full ones would take 8% of a slow link.
- **Words and names** have twice the share of branches out, and each language has its own first letters, while the ceilings are divided by the fleet's.
- **A p99 of 3 s.** Outlines shorten no wait. A first-time top 1,000 without a guess takes a round of leaders (0.9 s), and then 14 KB of names and the reports on a 128 Kb/s link (2 s),
  and often a third round (0.6 s), with all branches up or not.
- **Windows** do not use the catalogue, and gain only from counting.

## Wrong guesses

- That outlines would be enough. Alone they took large questions only from 54% to 61%. Most of the gain is in the proof.
- That the top 1,000 of a narrow prefix needed nearly every item listed: a gigabyte at the coordinator. That was true of thresholds, and not of sums.
- That a survey could simply fetch outlines every time. On young counters and during a bulk load they would be stale on arrival, so a listing must first have held.
