# The top k of the branches that answered

## The problem

Some branch of a large fleet is always away, and most questions have a window, in which an absent branch is usually unbounded. Such an answer had no certain row,
although the other 99% had sent all that a proof of their own top k needs. An operator's trial and the simulation both showed 0% of rows certain in windows.

## What we did

The branches that answered are a fleet, so they get the same proof, and no second one: `Sum.Without` and `List.Without` take the others out, and the verdict's code runs again.

| Choice | Taken | The other way |
| --- | --- | --- |
| Which τ the plan closes on | That of the present branches. | It counted the stand-ins' values, so a missing branch's own large items raised it above the others' k-th total, and what lay between never survived. |
| Which rows are listed | Their top k, in the order of `lower`. Keys that only a missing branch would bring in are `outsiders`. | Listing by `lower` loses the share in the last column below. That is under 1% with 1% away, but was 3 of 14 rows with one shop of six away. We did not want to hide such keys either. |
| A branch lost after it has listed | A subtotal keeps each holder's value, in 8 bytes in place of 2. | Subtracting its ceiling needs no memory, but leaves those rows without totals. Not built. The plan's estimate of its memory counts holders in neither form. |
| Peaks without the missing | The whole sum's, less their excess, unless half are gone. | Always so: an outage's verdict took 66 MB more, in a test that allows 4. |
| A branch with a gap or a loss | It chooses rows and counts in the totals, but `certain_among_answered` leaves it out, since it is listed as missing. | Leaving it out of both would drop a new machine's keys from every weekly report. |

A shortcut went too: with any branch absent, a third round that needed a list of everything was not tried. Now that holds only if a branch was lost on the way and the list does not fit.

## Figures

Incomplete answers only, counted by a print in the oracle, which found no wrong answer. The last column is what the choice of rows gains alone. We did not measure the plan's τ alone.

| `lab sim` | Questions | Answers | `certain` | `certain_among_answered` | Outsiders |
| --- | --- | --- | --- | --- | --- |
| 160 × 50,000, mixed, seed 7421, `faults=0.0125` | plain | 297 | 65.0% | 100% | 0.26% |
| | windows | 49 | 35.2% | 100% | 0 |
| | filters, groups | 20 | 93.8% | 100% | 2.82% |
| the same, disjoint, seed 7422 | plain | 636 | 60.5% | 100% | 0.25% |
| | windows | 413 | 34.4% | 100% | 0.44% |
| 80 × 5,000,000, seed 7431, `faults=0.025` | plain | 478 | 62.3% | 100% | 0.43% |
| | windows | 339 | 0% | 100% | 0.08% |
| | filters, groups | 43 | 27.8% | 100% | 0.19% |
| 2,400 × 20,000, seed 7441, 1% dead and 0.5% failing | plain | 42 | 86.0% | 100% | 0.24% |
| | windows | 18 | 11.8% | 100% | 0.24% |

Every one of those lists was proven whole. Under `lab check`, where a quarter of 12 branches is missing and many fail in mid-question, 708 of 715 were.

It costs no rounds: on seed 7421 each class had the same shares of 1, 2 and 3 rounds as before. Rows `certain` fell by 0.3 points for small familiar questions, and by 1.6 for large ones,
because an outsider was a certain row. `BenchmarkJudgeWithLateBranches` took 230 to 310 ms against 196 to 244, on a busy machine.

## What failed

The first version let each of the verdicts sift the list again. The twin's random sift then dropped a subtotal between two of them, and a row lost its total. `Judge` now freezes the list first.
