# The proof takes nobody's word

## The problem

The docs said that a mistake in `plan` could cost time and never an answer. At `4c62676` that was false, and two changes of one line showed it.
Sending one fingerprint fewer than were opened gave wrong exact answers. Setting `Complete` gave "exact" beside an unreachable branch.

Both had one cause. The proof added up whatever it was handed, and the plan told it what that was: whose report, of which snapshot, which fingerprints had been opened, and who was missing.
So some 5,000 lines of guesswork, and the scheduler, had to be as right as the proof.

## The options

| Option | What would still have to be right |
| --- | --- |
| Test the plan and the scheduler as hard as the proof, and correct the docs | all of both. Every change made for speed could make an answer wrong |
| **Let each reply carry what it speaks for, and let the proof check that** | `report`, `proof`, a small new package `answer`, and the code that carries a read |

We built only the second (`47b1071`). A reply gets its `Source` where it arrives, from the connection and from the request that was really sent. The proof admits a report,
takes a page and decides who is missing by sources alone. Package `answer` then holds the verdict against the question as it arrived, and against the roster.
[The proof's page](../../../docs/internals/proof.md#why-a-mistake-in-the-plan-cannot-make-it-wrong) lists what stops each kind of mistake.

## Breaking the plan and the scheduler at random

The proof is broken in [chosen ways](067-breaking-the-proof.md), and each break must fail a test. Here the claim is the opposite, that *no* break gives a wrong answer, so nobody may choose them.
One build has every statement ask whether to be skipped, and every value whether to be spoilt. A mutant breaks one place that its scenario reaches, always or now and then.
It may be slow, fail or crash. Each answer that it does give is checked in full. Half of the mutants also have tiny limits, such as 32 peaks and 512 ceilings.

    go test ./internal/plan ./internal/lab/sim -v -timeout 0 -run 'NoMutant|TinyLimits' -mutants 1000 -mutate -mutant-seed SEED

| Broken, and judged by | Seed | Mutants | Struck | Crashed or hung | Answers checked after a break | **Wrong** | Of 60 mutants of the proof, wrong |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `plan`, against brute force | 110 | 1,200 | 988 | not counted | 21,408 | **0** | 12 |
| the same, at `c25a75d` | 111 | 1,000 | 824 | not counted | 17,691 | **0** | 15 |
| `plan` and `schedule`, in the simulation under faults | 110 | 1,000 | 895 | 180 | 134,422 | **0** | 11 |
| the same, at `c25a75d` | 111 | 1,000 | 867 | 182 | 97,948 | **0** | 8 |

The scenarios reach about 4,200 of the plan's 4,470 places, and 7,400 of the 7,830 in both packages.

The last column is the control: the same runner and judge, turned on package `proof`. Most of its breaks only loosen a bound, or crash.

The mutants are a sample. Each run breaks a seventh to a quarter of the places, each in one of four ways. What makes the claim true is the design, and this is evidence that it has no hole.

## What is still taken on trust

An answer's `rounds`, the reason for which a branch is missing, and its estimates come from the scheduler. [The check](../../checks/061-counting-rounds-from-outside.md) counts rounds from outside.
A mistake in the plan can also have a healthy branch refused, and so make an answer incomplete. [One did](../planning/114-a-guess-that-names-no-winner.md#what-went-wrong).

## What tiny limits found

Unbroken but for the limits, the plan's tests pass. The simulation's 100 fleets gave no wrong answer in 13,000, but the test failed in both runs, each time on one fleet
in which a branch had not connected again a minute after its fault was mended. That happens with the usual limits too (`-seed 1003 -fleets 1 -branches 1`), and was open when this was written.

Earlier runs found two faults of speed (`ca4ca45`). A scout's depth was bounded by a constant of its own and not by what a report may hold. And a query was over budget where a list would have fitted.
