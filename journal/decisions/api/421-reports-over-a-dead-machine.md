# Reports over a dead machine

## The problem

After one disk was replaced, every window that overlapped the loss was refused by that branch for good. So weekly and monthly reports were unbounded, and lacked even the new machine's traffic.
No flag left the branch out, and a script could not take the answer.

## The window

A snapshot names batches, and the branch still has true counts of those. So it now serves the window, and sends the span of the loss with it. The answer lists it as `behind` with `lost`, and its bounds stay finite.

| Option | |
| --- | --- |
| Call the window exact, as a question without a window is | No: the report is short, and nothing else would say so. |
| Another level in `Unnamed`, as for a gap | It could not give the times, nor go with a full branch's amount. |
| Serve windows over replayed losses too | No: a replay into an empty disk puts months of batches in one step, with nothing lost to excuse it. These stay refused, so the loss record has `replayed`. |

Records of earlier releases lack that field. They count as written off only at a store that has accepted some loss.

A loss can be partly replayed before the rest is written off. Those batches count at the time of their replay, within the span that the answer gives. We had not thought of what follows, until `lab check` found it:
a branch that fell silent was bounded by such a snapshot, with no word of the loss. `lost` now goes with the snapshot, and `silent` says that the branch did not answer.

## Coverage

`--min-coverage` counts branches, which is proven, and not traffic, which would be an estimate. One with a gap or a loss does not count as covered, and an unverified answer never passes.
It needs the `%`, since 1 could mean all or hardly any. It is off by default, because a script that expects `total` would get none. It changes only the exit code, so there is no gain to measure.

`LABEL!=VALUE` refuses a value that no branch has, as `=` does: a misspelt name would silently leave the branch in.
