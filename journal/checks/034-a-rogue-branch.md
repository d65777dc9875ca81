# A branch that lies at random

[The border](../decisions/fleet/033-one-border.md) mends the cases that we knew. To find their relatives we wanted a branch that changes any field of any message.

| How to build it | Why not |
| --- | --- |
| A switch in the real branch | Production code would hold a way to lie. |
| A small branch of its own | It must know every message, and be rewritten with them. It has no windows, pins or restarts. |
| **A relay in front of a real branch** | Chosen. It knows only the envelope, and finds fields by reflection. |

`internal/lab/rogue` is that relay. The tests of single lies use it too.

## What can be judged

A branch is believed about its own counts, so it can add to any item. What remains is still strict. Every honest branch is counted, at its newest
`seq`. No upper bound or exact total is below the honest branches' sum. An answer that names no snapshot of a rogue is right in full. No question
fails. The honest marks are right after a restart, and the heap does not grow.

    go test ./internal/coordinator -v -run Seeded -rogue-seed 1 -rogue-questions 3000

Seeds 1 to 4 made 11,274 mutations, of 43 fields and of the encoding, in 12,000 questions. Nothing failed, and the heap grew by at most 19 MB.
A seed fixes the choices but not the order in which replies arrive, so a failure may not repeat.

## A test that finds nothing proves little

So we took checks out again, one at a time.

| Without the check of | First version, 2 seeds | Now |
| --- | --- | --- |
| the time | found within 60 questions | not run again |
| withheld keys | found once, at question 2,016 | found by one of 3 seeds, at question 853 |
| the generation | not found: it harms only the rogue's own name | not run again |
| values that contradict an earlier round | not found | not found in 4,000 questions, before the last change below |

The first version wasted itself. One leap of `seq` makes every later reply a violation, and 40% of the answers had that and nothing else. The fields of
every reply crowded out those of a third round. And a rogue seldom held the only copy of a key that mattered. Now a rogue that is stuck
reconnects, later rounds and rare fields are favoured, and each batch brings a new leader. It is still far better at the envelope than at lies
that take two rounds, so those have tests of their own.

## In the check of the promises

`treetop lab check --rogue --coordinators 2 --seed 1` runs the usual faults beside a rogue. Its first run broke `three-rounds`: the rogue's real
branch had served five fourth reads of one snapshot. The relay kept its connection to the branch when a coordinator restarted, and a new
coordinator uses the same pin numbers again. We mended the relay and left the judge alone. The second run, with 182 faults and 1,059 answers, kept every promise.
