# Dashboards, rushes and the targets

## The problem

The only bursts in the operators' mix were incidents, and no question had `last` or `also`. The oracle could check neither, and the simulation served neither.
The targets were judged by a script that could not start faults on other hosts, so a run on many hosts was a list of steps by hand.

## Choices

- **Two dashboards, however many operators there are.** One for every twenty operators would make panels three quarters of all questions, and every row a row about dashboards.
- **Whatever is due during a rush is in a rush's class,** whoever sends it. An operator who asks in those 15 s waits in the same queue.
- **Only the row `rush` has rushes.** Elsewhere the questions that come just after one could decide the p99 of a row that is about something else.
- **Operators and dashboards share one token, as before.** Many tokens would hide a cap on one asker that is too low. The overload has two tokens of its own, at three to one,
  so that an equal share (100%) can be told from a share in proportion (33%).
- **A long phase is checked hour by hour.** A day has 214,000 answers. Checked that way, 12 branches take 0.6 GB and 18 minutes.
- **A simulated branch keeps whole counts for each window in use,** as many as fit in 6 GB for the fleet and at least three. We did not build sparse counts:
  a quarter of an hour touches about a third of the keys, by our estimate, so they would save about half.
- **The benchmark sets its slices' faults,** with a token derived from the fleet's authority. The file of conditions and its signal are gone. A phase now means the same on one host and on many.

## Before: `4c62676` on the new links and mix

```
treetop lab targets --simulate --branches N --counters 20000 --rate 20 ROW...
```

Seed 1, one run each, with a cold coordinator. Every answer was checked, and none was wrong. Waits are in seconds. *Worst* leaves out the infinite waits, which are the rest of *exact*.
**These flatter the links:** that simulation knew each true rate ([120](120-unkind-links.md)). Most of what it lost, it refused.

| Row | Figure | 600 branches | 2,400 | Target |
| --- | --- | --- | --- | --- |
| `ordinary` | exact | 98.9% | 98.1% | 99.9% |
| | familiar, small: median, p99 | 0.63, 0.77 | 0.66, 0.86 | p99 0.91 |
| | first-time, small: median, worst | 0.73, 2.7 | 0.94, 9.8 | p99 2.6 |
| | large: worst | 3.0 | 4.0 | 6.1 |
| | the coordinator's cores | 0.29 | 1.17 | 1.5 |
| `rush` | exact, in a rush | 69% | 66% | 99.9% |
| | familiar, small, in a rush: refused of 484 | 126 | 140 | none |
| | the coordinator's cores | 0.39 | 1.52 | 1.5 |
| `panels` | panels exact | 95.8% | 86.2% | 99.9% |
| | familiar panels: median | 1.16 | 1.31 | p99 1.5 |
| `faults` | familiar, small: p99 | 0.96 | | 1.18 |
| | healthy branches included | 99.98% | | 99.9% |
| | rows certain: familiar small; familiar panels | 99.7%; 44% | | 98%; none |
| `overload` | the staff's questions exact | 83% | | 99.9% |
| | the light script's answers, of the heavy one's | 72% | | 75% |
| `compound`, `scattered` | exact | 95.2%, 96.4% | | 99.9% |
| all | the most of any link over 20 s | 44% | 42% | 50% |

`day`, on 12 branches, was 98.1% exact: every hour refused 96 to 307 questions. The panels' median went from 0.85 to 0.89 s. The scheduler held 45 MB in the first hour,
and 51 to 60 MB and about 1,200 views from then on. `large` and `logs` were not run.

Real processes do far worse. Rehearsing three hosts with 30 and 40 branches, `4c62676` took 81 to 99% of a link, and in `large` 54% of the answers outside the restart were exact.

## A wrong guess

We first held all rows of all answers to 98% certain, and measured 82%. The rest were panels. A branch that has been away since before a window began has no snapshot in it,
so nothing bounds it, and no row is certain. That follows from the interface, so the target is now for the operators' rows, and the panels' are given beside it.
