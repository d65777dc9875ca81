# 3061. Which candidates are named, and how long a name is

## The problem

A first-time question named 2.3 to 3.1 items for each row. We printed every candidate of 81 questions in the benchmark's rush (2,400 stand-ins, seed 770113) beside its true total, and worked out which would have survived unnamed.

| Top 1,000 of all keys | Named | Winners | Would have survived | The lowest estimate that was named; that survived, as a part of τ |
| --- | --- | --- | --- | --- |
| items that all branches hold | 1,452 | 585 | 655 | 0.45; 0.80 |
| a region's items | 1,470 | 415 | 977 | 0.38; 0.51 |

## Which

One rule replaces three limits. A candidate is named if its estimate, times a margin for how rough that is, comes near what it takes to survive. We tried rules on the printed candidates:

| The thresholds count for a shared item by; margin | Names, against before: large; small | Questions that would lose a round, of 81 |
| --- | --- | --- |
| a half; none | 0.72; 0.71 | 13 |
| a quarter; 1.1 | 0.77; 0.75 | 7 |
| a quarter; 1.1 and the estimate's width | 0.87; 0.82 | 2 |
| a half; 1.2 and twice the width | 1.00; 0.91 | 0 |

We took about the third row for a large k: 3,115 names became 2,660 to 2,810. **For a small k it lost.** On `drifting` second rounds doubled, to save 90 bytes a question, so a small k is named about as before.
A fixed quarter also lost in a fleet of 100, where a few slow links have most of the thresholds' sum: 13 items at 0.6 of τ survived. That part is now worked out from the split.

So tuning gains a tenth, where we had hoped for half. Most names are regions' items that really would survive.

## How long

A branch made room for strangers by all pairs of a name and an item with one prefix, its own items included. So the hash needed 12 to 14 bits even where no other item was near.
It now counts only the pairs whose hashes differ. With *n* strangers there were that many pairs and *n* more, which bounds their chance as before, whoever chose the names.
A first guess also sizes names by the branch's own listing, and not by three times the mean. With `also` it allows for 2^18 items, and not 2^24; a second round still allows for those.

| Bits for a name | Before | Now |
| --- | --- | --- |
| 2,700 to 3,100 among a million keys | 24.0 | 21.2 |
| 230 under a wide prefix, with `also` | 29.5 | 24 to 26 |
| 255 under a narrow one | 23.7 | 21.3 |

It costs a few more strangers: about one in a large report, and 32 more bytes of syndromes.

## A window's ceilings

A window's first report is asked for as many ceilings as the listing has items above the planned threshold. That count includes the winners, which need none. So a slow link sent 950 bytes for a top 100, where all time takes 400, for an α only 0.02 lower.
Slow links now leave out k of them. Two dashboards' first polls went from 13.6 and 9.2 KB up to 11.7 and 8.0. Five of their 32 panels took a second round, as in three of four earlier runs.
