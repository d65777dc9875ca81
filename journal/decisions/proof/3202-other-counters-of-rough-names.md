# 3202. Other counters of rough names, and tests that reach them

## The problem

With [rough values](3041-rough-values.md), a missing branch's last report often gives a row only as a range. The row's other counters then had no upper bound at all, since an amount was either exact or unbounded.

## Options

| | Verdict |
| --- | --- |
| **Give an amount both bounds.** A rough name is within a sixteenth in every counter. | Chosen. It costs no byte. |
| Keep each branch's last exact report beside its rough one | Not built. It doubles a view's memory, and a missing branch must be bounded at its newest report. |
| No rough values while any branch is away | Not built. The report that matters was made before its branch left. |

## Results

100 simulated branches with 4,000 counters of `mixed` traffic, at 200 updates a second on the reference links. One question a second asked for the top 10 to 300 with one other counter. After a minute one branch was cut, another every 10 s.
Each cell has seeds 1, 2 and 3, in percent of the 11,000 to 14,000 rows of 120 incomplete answers.

| | Before rough values | With them | Now |
| --- | --- | --- | --- |
| the row has both bounds | 100 | 100 | 100 |
| it is certain | 98.6; 99.1; 99.1 | 98.6; 99.1; 99.1 | the same |
| its other counter has both bounds | 95.6; 93.7; 92.3 | 83.2; 82.0; 80.4 | **95.0; 93.5; 94.0** |
| its own bounds are equal | 95.6; 93.7; 93.9 | 83.7; 82.0; 81.9 | the same |

So an eighth of the rows are a narrow range where they were one number, and have a hit ratio only over the branches that answered. The range is at most a sixteenth of the missing branches' part.

## The tests

`TestPromises` asks no other counter, filter, depth or sliding window. `TestPromisesOnBusyViews` does, of a few views over slow links, with partial replies too. Of 500 such fleets with up to 6 branches, 433 sent predicted increments, 302 priorities, 189 multiples and 117 `keep`.
In `plan`, rough reports are now also lent, mirrored, spoilt by a liar and near the largest value. That found [bug 3203](../../bugs/scheduling/3203-a-winner-that-is-rough-only-in-other-counters.md).

**It also found our first version of this change wrong.** That raised a range's lower bound to the list's subtotal. Over the branches that answered, a subtotal may have the values of one that has since gone missing, so the range closed on too high a figure. Only a whole list now narrows a range.

The simulation cannot ask `compare` or a rise. A rise has no rough values, and the earlier window is one more column of a report.
