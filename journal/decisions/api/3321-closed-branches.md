# 3321. Closed branches

## The problem

A shop that is shut for a refit makes every answer incomplete, and leaves every window without upper bounds. Taking it off the roster lowers past totals.
`--where name!=truro` works, but every asker and dashboard must know to give it, and to stop.

A closure is a person's word. It must not make an answer exact that lacks counts which the question covers.

## The rule

A question leaves a branch out only if all of these hold, and then names it in `closed`:

1. One closure spans the whole window so far, and the earlier window of a comparison.
2. The branch is not connected.
3. No coordinator has heard from it since the window began, less the tolerance of clocks.

Otherwise it is asked like any other, and is missing if it is off. So:

| Question | A branch that closed on Monday, and is off |
| --- | --- |
| since Tuesday | left out: the answer can be exact |
| since Sunday, or all time | missing, at its last known snapshot: it has counts in there |
| last week | missing until it is switched on, and then counted in full |
| since Tuesday, but it was on for an hour on Wednesday | missing: it may have counted then |
| since Tuesday, and it is on | counted. If it has any counts, `closed_but_counting` names it |
| any, with `where=open=now` | left out and named, because the asker chose just the open branches |

A mark is stored with its time whenever a branch's progress is seen to rise, so condition 3 outlives a kill and reaches other coordinators.
The choice is made before the question's read of the store, so it is made again afterwards, and the question is repeated if it differs.

What remains is the person's word: a branch that is closed, cut off and counting cannot be told from one that is off. It is named in every such answer, and noticed when it connects.

## Options

| Option | Why not |
| --- | --- |
| Leave out whatever is closed now | All-time totals would fall, and say EXACT. That is only done on request. |
| Take its last snapshot as final | It may have counted between that snapshot and the switch. That needs a sealed stop at the branch. |
| Leave out a closed branch that is connected | Asking it costs nothing, and is the only way to notice that it counts. |
| Ask the whole roster, and upgrade the answer afterwards | It keeps one view, but the bounds of an answer with one branch closed and another away would have to be proven again, outside `proof`. |
| A record of its own in the store | A new format, with its own merging after a loss. |

Closures are a column of the roster, `closed_periods`. They get its versions, witnesses, backups and recovery, and **the store's format is unchanged**. Losing one only makes answers incomplete.
At first the column was also a label. A screenshot showed it among each shop's labels, and it would have added up to 2 KB to every holder of a lookup. It is now taken out as the roster is read.
The chosen branches become the question's `name!=` terms, which `answer` checks the verdict against like any others.

## The cost

A question that leaves branches out has a view of its own, like any with `where`. So it is a first-time question once whenever the set of closed branches changes, and its view lends no bounds to others. That has not been measured at scale.
