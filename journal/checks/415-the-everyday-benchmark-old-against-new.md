# 415. The everyday benchmark, old against new

Fewer bytes and [a new queue](../decisions/scheduling/490-order-and-drain.md) were chosen mostly by simulation. This holds them to real processes.

The release `bae4d86b` (old) and `128c44bd` (new) ran in turn, each with its own lab, on a virtual machine with 32 cores of an AMD EPYC that ran nothing else. Each pair had a new seed, and these are all the runs:

    treetop lab bench --branches 80 --counters 5000000 --rate 3000 --seed SEED --json out.json load,operators=400,analysts=40,rushes=2m,for=3m

Waits are in seconds, and ∞ is a refusal. Percentiles are by nearest rank, so a p99 is a run's eighth or ninth longest wait. That of a class with under 100 questions is its worst.

| | 280101, old | new | 280102, old | new | 280103, old | new |
| --- | --- | --- | --- | --- | --- | --- |
| questions | 789 | 789 | 890 | 890 | 793 | 793 |
| refused | 6 | 0 | 62 | 0 | 21 | 0 |
| **p99 of all** | 14.95 | **2.88** | ∞ | **6.77** | ∞ | **2.37** |
| p99 of the answered | 12.37 | 2.88 | 23.66 | 6.77 | 12.09 | 2.37 |
| worst of the answered | 15.29 | 3.98 | 66.95 | 13.44 | 14.37 | 3.30 |
| p90 | 3.26 | 1.46 | 14.26 | 1.34 | 2.40 | 1.42 |
| median | 0.67 | 0.69 | 0.68 | 0.71 | 0.67 | 0.71 |
| p99: familiar, small | 0.79 | 1.08 | 7.12 | 0.82 | 0.83 | 1.07 |
| the same in a rush | 0.93 | 1.68 | ∞ | 1.32 | 1.05 | 1.31 |
| familiar, large | ∞ | 0.92 | 7.12 | 2.40 | 1.82 | 1.14 |
| the same in a rush | 10.65 | 0.73 | ∞ | 1.23 | 10.62 | 1.26 |
| first-time, small | 2.65 | 1.99 | ∞ | 2.38 | ∞ | 2.20 |
| the same in a rush | ∞ | 2.19 | ∞ | 9.40 | ∞ | 2.28 |
| first-time, large | ∞ | 3.26 | 36.42 | 4.80 | 3.81 | 2.66 |
| the same in a rush | ∞ | 3.98 | ∞ | 13.44 | ∞ | 2.69 |
| familiar panel | 0.98 | 1.31 | 6.80 | 0.93 | 1.24 | 1.46 |
| first-time panel | 3.75 | 3.72 | 66.95 | 2.48 | 3.03 | 3.30 |
| bytes a question on a 128 Kb/s link | 1,399 | 854 | 1,350 | 857 | 1,446 | 907 |
| the busiest 20 s of any link | 45% | 36% | 46% | 44% | 45% | 42% |
| coordinator: cores | 0.28 | 0.31 | 0.27 | 0.32 | 0.28 | 0.33 |
| coordinator: MB | 438 | 585 | 447 | 659 | 432 | 594 |
| all branches: cores | 3.6 | 5.1 | 3.7 | 4.5 | 4.0 | 5.2 |
| all branches: GB | 26.3 | 25.5 | 25.6 | 26.1 | 26.2 | 25.7 |
| loading, s | 136 | 162 | 132 | 151 | 120 | 163 |
| the emulator's lateness: p99, ms | 4.2 | 2.1 | 5.9 | 0.9 | 5.9 | 2.1 |

Every answer was exact and was checked, and none was wrong. No question failed. The emulator may be 5 ms late, so it did not keep time in the old build's last two runs.

## What it shows

**Nothing is refused, and the p99 is under a third of what the old build gave those it answered. This benchmark's target of 4 s is met on two seeds of three, and the reference fleet's 2.5 s on one.** The floor is 0.6 s, or 1.2 s where a winner cannot be foreseen.

On 280102 the five slowest, at 9.8 to 13.4 s, were first-time questions for 200 to 1,000 items, due within 12 s of each other in a rush.
On the other seeds they were first-time questions for 1,000 items, and first-time panels.

## What got worse

- Familiar small questions and familiar panels, on the two seeds where the old build kept up with them: by 0.2 to 0.75 s at the p99. The median of all rose by 0.02 to 0.04 s.
- Branches take 20 to 40% more CPU, and loading takes 14 to 36% longer.
- The coordinator takes 34 to 47% more memory, and 11 to 19% more CPU.

We did not look for the causes. The new build also answers the questions that the old one refused.

## What it does not show

This has 80 branches, one coordinator with cores to spare, and no faults. At 2,400 branches on two cores the simulation [misses the target](../decisions/scheduling/471-calls-wait-for-the-cores.md#on-other-seeds), even with small branches.
Seeds differ by more than many changes do, so compare builds only on the same ones. The mends that followed `128c44bd` are not in it.
