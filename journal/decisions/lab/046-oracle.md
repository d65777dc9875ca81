# Checking every answer in full

## The problem

A run gives a thousand answers, each at its own 2,400 snapshots. Summing the listed keys is easy. But the errors that our
protocol could make are omissions: a key that belongs in the list and was pruned. To rule those out by brute force takes 240
million additions for each answer on one machine, and 12 billion at full size. Our plan was to check omissions for a sample only.

## Options

| Option | Why not |
| --- | --- |
| brute force on a sample | a rare omission is just the kind that a sample misses |
| keep the fleet's totals, and roll them from answer to answer | each `where` and window needs its own, and no host can hold them at full size |
| bound keys by the generator's expected values | chance has no bound, and real counts have no generator |
| split the cut among the holders, then replay | chosen |

We built only the last. The oracle knows one thing that the engine cannot: which branches can hold a key. A private key must
reach the cut at its one branch. A shared key must reach its part of the cut at some branch, and parts in proportion to traffic
leave few others above them. Answers to one question share that search, since counts only grow. So a phase costs three
replays of the workload, however many answers it has. The package's documentation has the steps.

Each replay is a sum over branches. The same three calls therefore work over HTTP, with every host replaying its own branches,
and the sample became unnecessary: a fleet on many hosts is checked as fully as one on a single machine.

## Measured

| Fleet | Answers | Cores used | Time |
| --- | --- | --- | --- |
| 2,400 × 100,000 | 1 to 4 | 16 | 2.6 to 5.3 s |
| two hosts of 8 × 5,000,000 | 1 to 6 | 1 each | 7 to 20 s |

## Does it catch anything?

One test plants twenty errors, one at a time, and expects the right complaint for each. Another answers random questions on
every shape by brute force, drops a random row, and mends the list so that it looks consistent. The oracle must pass the first
and fail the second, with half of the branches behind HTTP.

## Limits

- Where over half a million keys are near the cut, it checks only the listed ones, and the report says so. That is `flat` at full size.
- It trusts the generator and the feed. A bug there that changed what was sent would show as wrong answers, not hide them.
- It takes `rounds` from the answer. `treetop lab check` counts them at the branches.
- Across hosts, freshness is judged with the clocks' least possible offset and 20 ms more. A staler snapshot is caught; one staler by less is not.
