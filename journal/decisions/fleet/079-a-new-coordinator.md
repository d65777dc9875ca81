# A coordinator that has just started

## The problem

A new coordinator, with its disk or without, should be within the targets after two minutes, and no slower than the first design (`dc36fe0`) before that.
When one of two is killed, familiar questions should take at most 1.5 s at the other. None of that had been measured.

The phases are `load,kill-coordinator=1ms,revive-coordinator=1s`, with `wipe-coordinator=true` for an empty disk. Questions come from the first second.
A question is familiar by the benchmark's record, even if the coordinator has lost all that it knew. Cells are the median and the worst wait in seconds, from 3 to 130 questions, so they show no p99.

## What we found

**A view was saved before it had a guess.** Its file fell due with the first report of its first question. The next save was eight minutes later at 2,400 branches.
So after a restart most views were unknown, and the hints had them warmed again, which used up the allowance of upkeep. Familiar questions still took two rounds, and up to 1.7 s,
after three minutes. Now a view is also saved as soon as it has a guess for a larger k than its file has.

**A restart surveyed the whole fleet again**, because the times of the surveys were not saved. With [outlines](../proof/078-bounding-a-missing-branch.md) that would have taken 7 s of each slow link. They are now in the catalogue's file.

**A branch that missed its outline went without for an hour.** Two new coordinators fetched theirs at once under load, and 124 branches missed one. A few such branches now get a survey of their own, as unlisted ones do.

## 160 real branches

`lab bench --branches 160 --counters 30000 --rate 30 --settle 0s`, with 200 operators. Both designs ran at the same time on one machine, and the emulator kept time.
One question in each phase came while no coordinator was running, and failed.

| Seconds since the kill | Class | No disk: first design | Now | With its disk: first design | Now |
| --- | --- | --- | --- | --- | --- |
| 0 to 10 | familiar, small | | | 4.4, 7.5 | 3.2, 5.8 |
| | first-time, small | 3.4, 7.6 | 3.6, 7.5 | 3.4, 5.1 | 2.9, 4.5 |
| 10 to 120, worst | familiar, small | 0.90 | **1.52** | 2.8 | 1.1 |
| | first-time, small | 2.6 | 2.2 | 2.7 | 1.7 |
| after 120 | familiar, small | 0.68, 0.89 | 0.67, 0.86 | 0.62, 0.68 | 0.62, 0.68 |
| | first-time, small | 1.04, 1.6 | 0.76, 1.3 | 1.28, 2.3 | 1.25, 2.2 |

The first ten seconds are the same wait in both: the branches take about five to notice the death and dial again, and questions are held until they have.

## 2,400 simulated branches

`lab sim --counters 20000 --rate 20 --settle 0s`, with 100 operators. The simulation cannot run the first design. Its branches dial again sooner than real ones.

| Seconds since the kill | Class | No disk | With its disk |
| --- | --- | --- | --- |
| 0 to 120, worst | familiar, small | 2.2 | 2.5 |
| | first-time, small | 2.4 | 2.6 |
| after 120 | familiar, small (*p99 0.9*) | 0.65, 0.88 | 0.64, 0.73 |
| | familiar, large (*1.5*) | 0.72, 0.74 | 0.65, 0.65 |
| | first-time, small (*1.2, p99 2.2*) | 0.88, 1.4 | 0.75, 1.3 |

Without a disk, both catalogues are there after 20 to 50 s, and both sets of outlines after 65 to 125 s, the longer times with 100,000 counters. The longest part is fetching the keys. A branch that
goes away before its outline has come is bounded as poorly as before. A view that was forgotten costs its next asker a first-time wait, however much later.

## One of two is killed

`lab sim --coordinators 2`, with `kill-coordinator=1ms` after a phase of load. The hints were left as they are.

| Fleet | Operators | Load before the kill | Familiar, small: worst | Familiar, large: worst |
| --- | --- | --- | --- | --- |
| 600 × 30,000 | 40 | 20 min | 1.27 | 0.68 |
| 600 × 30,000 | 400 | 6 min | 0.86 | 1.49 |
| 2,400 × 20,000 | 400 | 2 min | **1.95**; 3 of 149 over 1.5 | 1.21 |
| the same, after other changes to the plans and the scheduler | 400 | 2 min | **1.58**; 1 of 149 | 1.50 |

All of those came 16 s after the kill. One was a top 100 that sent 4,511 names down every link, and later 1,351, as a guess for a far larger k would have. The other two took one round
of a few bytes, and waited behind it. So the hints had made the views familiar. The miss is in the size of that guess, and is not mended.

With both coordinators up, a view that was first asked at one a few seconds ago is still first-time at the other: 1.3 to 2.1 s. Hints could carry the names to avoid that. We did not build it.
