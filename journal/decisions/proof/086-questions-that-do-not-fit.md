# Questions that do not fit their budget

## The problem

A question that cannot be proven in 20 s should say so within 5 s, and quote a wait that is enough and within five times the need. We had seen one take 64 s,
and views that were `over_budget` for good ([08](../planning/008-the-catalogue.md), [83](../../checks/083-old-against-new.md)). Nobody had measured many cases.

`BenchmarkQuotes` in `internal/lab/sim` asks 108 questions: 18 shapes, chosen to be near or past the limit, for k = 10, 100 and 1,000, with a catalogue and without.
It has 24 branches of 200,000 counters on the reference links. A round is timed by its real bytes, so queues and loss are left out. Each question that is over
budget is asked again with its quote, of a coordinator that remembers nothing of it.

## The options

| | Over budget | Said so within 5 s | Slowest to say so | Quote over need: median, worst | Quotes too short |
| --- | --- | --- | --- | --- | --- |
| open every survivor, or give up (before "Open the likeliest survivors rather than give up…") | 39 | 23 | 22 s | 1.6, 2.0 | 0 |
| **open the likeliest survivors if all do not fit** | **16** | 11 | 22 s | 1.6, 3.9 | 0 |
| and give up at once if the ceilings take over 4 s and the worst case would not fit ("Give up early on long ceilings…") | 35 | 34 | 15 s | 8.9, 224 | 0 |

**Most of these questions had a cheap proof.** In a crowd, the second round names an arbitrary few, so the τ that it proves is the crowd's mean, and the whole crowd survives.
Each survivor then needs its key from many branches. But the ceilings show the true τ to a few percent. They cannot prove it, since a peak may be several items,
so the last round may rest on it only when the alternative is to give up. The verdict then decides. `crowded` at k = 100 went from `over_budget` and a need of 30 s to exact in 3.9 s.

**Giving up early meets the 5 s, and we did not take it.** Whether the last round fits depends on how many fingerprints survive, and only the ceilings tell that.
The histograms bound it, but the bound is 15 to 1,000 times the truth where the proof fits. So to spare four questions 10 to 20 s, this rule refused 19 that had a proof,
and their quotes were up to 224 times the need. An incomplete answer is an infinite wait. **The target is missed for 5 of the 16**, all at k = 1,000 on traffic
beyond *hard*: a crowd of 30,000, a skew of 0.3 with no keys in common, or none at all. Two exact answers took up to 24 s, since their last round was underestimated.

A third design would have each branch add a sample of its items to its leaders, by id, so that the totals' spread is known after one round. At 5M counters
a packet's worth is one item in 20,000, and a crowd that breaks the budget has about 10,000. We did not build it.

## The next question goes on from there

A query that is over budget now leaves its names, and thresholds for the τ that it found, if those would take at most 10 s. Its reports stay as bases, and refreshes
name what is near the cut. So the same question fails sooner the second time, or succeeds.

Our first version broke the quote: the question that came back with its wait started from the new guess, took another path, and asked for 278 s where 94 had been promised.
The property test caught it. Now such a guess remembers the one that it came from, and a question with the quoted wait starts from that.

## Views that failed for good

We had blamed a τ below the number of branches. That only makes ceilings dear: `compound` at 20 updates a second has τ = 70 to 120 on 480 branches, and every answer is exact. The causes were three:

- A branch that a guess was made without keeps to a few ceilings, under a high threshold. Once it had a base it sent no histogram, so the planner supposed that
  the count below that threshold rises as its square, and found no split at all. Now a branch whose threshold is far above its plan sends its histogram.
- When thresholds were split anew, a branch could add only an eighth more ceilings with each question, and raised its threshold again instead. Now it sends them all, unless it is one of few.
- A branch raised its threshold when it had an eighth more ceilings. From 0 to 1 at every branch, that took all of the slack. Now it must have outgrown the step.

On `crowded-disjoint`, 28 of 211 waits were infinite, and now none is. [Entry 85](../planning/085-crowds-and-first-rounds.md) has the runs.

## Two more designs for the five seconds

Measured again with the same benchmark, 10 of 16 said so within 5 s. The others were all at k = 1,000. The two middle rows ran only the shapes that are near the limit, and take the rest from the first.

| | Over budget | Said so within 5 s | Slowest to say so | Quote over need: median, worst |
| --- | --- | --- | --- | --- |
| before | 16 | 10 | 23 s | 1.6, 3.9 |
| only the ceilings that can come in 4.5 s, and then the likeliest survivors ("Fetch only the ceilings that can come within five seconds") | 23 | 20 | 5.4 s | 7.2, 110 |
| give up at once if the planner's estimate of *all* rounds is over the budget | 15 | 10 | 22 s | 1.6, 1.7 |
| **as before, with a better estimate of the last round** | **15** | **10** | 22 s | **1.6, 1.7** |

**Fewer ceilings** was the hopeful one. In a crowd the leaders prove a τ that is a third to a fifth of the truth, so the thresholds are far lower than they need be. With higher ones,
two shapes fell from 16 s to 10 s and from 13 s to 8 s. But seven questions that had a proof lost it, and two exact answers took 38 s. A question that stops early
has not seen its survivors either, so it can quote only the histograms' bound.

**The planner's estimate** stopped none of the slow ones, since it cannot see a crowd that the leaders do not show. It also let one branch's false histogram put the others over budget.

**The better estimate** expects a survivor that one branch holds of that branch alone. One question that gave up after 15 s is now exact in 18 s.

**The target stays missed for 5 of 15**: two say so after 5.9 s, one after 14 s and two after 22 s. Until the ceilings have come, those look like the
questions that are exact after 12 to 24 s. Each design that meets the five seconds gives up on both kinds.

Allowing in the estimate of ceilings for a threshold far below all values shortened the slowest exact answers from 24 s to 20 s. We left it out: it helps only where a branch has no small values,
and with its larger reports two jobs under a limit of 4 MB both waited for memory, so that one left out ten healthy branches.
