# A guess that names no winner, a guess that is too deep, and filters

Four ways in which a question started from the wrong knowledge.

## The catalogue's winners are not the window's

A first question on a window names the winners of all time. If those are idle in the window, the first round proves a τ near 1. Step 2 must keep its thresholds under that,
so it fetched a ceiling for every item. All of them survived, and the third round listed everything with keys. One real branch of 5 million counters did that for 2 of 129 first-time questions, for 20 s each.

But the first round's ceilings already show where the winners are. **Now a query skips step 2 whenever they suggest a τ well above the thresholds,** and opens the highest peaks instead.
Three rounds are still enough, since a list of everything remains as the last resort.

### What went wrong

Ceilings are only upper bounds, so a liar could promise winners and list none, and leave every other branch to list everything. We therefore hold each branch to its ceilings in that round.
Our first version (`cc1c181`) required the very level. But a difference leaves a ceiling one level too high where that saves bytes, so **honest branches were refused**.
The random queries against brute force found it, and so did the independent check. No answer was wrong.

## A small question after a large one

A top 10 is familiar once a top 1,000 has been asked. If the branches lacked that view's names, it sent them 11 to 14 KB as urgent work, which held up every other familiar question.
It now guesses afresh from the catalogue and the large guess's 300 best items. The catalogue alone lost a winner that had risen since the survey.

## A missing branch's newest report is not its closest

Bounding a missing branch by its newest report on the same keys took one made for the fleet's top 100 in place of the view's own, made for a region or for a top 1,000.
Now the view's own is tried if the newest leaves many rows in doubt, as the listing already was.

| Rows certain, % | Familiar, small | Familiar, large | First-time, small | First-time, large |
| --- | --- | --- | --- | --- |
| the newest report | 98.4 | 91.4 | 94.7 | 84.4 |
| **and then the view's own** | **99.4** | **99.9** | 94.7 | 84.4 |

That is 400 simulated branches on fixed links, with seed 607 and 1% failing. Before these changes to the plan, the last two were 97.1 and 90.7 on that seed, from about 150 and 15 questions.
We did not find out why. Naming more items as a precaution did not bring them back. Most of the doubt is in a few large questions under narrow prefixes.

## Filters

A question with `contains`, `exclude` or `suffix` [had neither catalogue nor newcomers](107-filters-and-groups-at-the-coordinator.md). Both have keys, so both are now searched with the filter.
On 160 simulated branches (seed 117, `load,analysts=120`), all answers were exact:

| First-time | Questions | Median, s | Worst, s | In one round |
| --- | --- | --- | --- | --- |
| with a filter, before | 16 | 1.31 | 2.30 | 37% |
| **with a filter** | 16 | **0.79** | **1.34** | **81%** |
| with a prefix alone | 25 | 0.67 | 2.22 | 92% |
| with a `depth` | 18 | 1.42 | 2.01 | 5% |

A `depth` still starts from leaders. A group's total is mostly its many small keys, of which the catalogue knows nothing. Asked again, it takes one round of 0.62 s.
