# 714. The everyday benchmark again

Most changes since [415](415-the-everyday-benchmark-old-against-new.md) aimed at CPU, large questions and the whole fleet. This asks what they did to an ordinary day.

`fa30eee2` (old) and `13360e23` (new) ran in turn, each with its own lab, on a virtual machine with 32 cores of an AMD EPYC that ran nothing else. Neither lab limits the coordinator's cores by default. Each pair had a new seed, and these are all the runs:

    treetop lab bench --branches 80 --counters 5000000 --rate 3000 --seed SEED --json out.json load,operators=400,analysts=40,rushes=2m,for=3m

Waits are in seconds. Percentiles are by nearest rank, so a p99 is a run's tenth longest wait. That of a class with under 100 questions is its worst.
A row marked * is the worst of at most 29 questions, in a rush or not.

| | 290101, old | new | 290102, old | new | 290103, old | new |
| --- | --- | --- | --- | --- | --- | --- |
| questions, all checked | 979 | 979 | 941 | 941 | 941 | 941 |
| refused, failed or wrong | 0 | 0 | 0 | 0 | 0 | 0 |
| median | 0.68 | 0.63 | 0.67 | 0.64 | 0.75 | 0.72 |
| p90 | 1.35 | 1.29 | 1.35 | 1.32 | 1.25 | 1.31 |
| **p99** | 2.80 | **2.55** | 2.17 | **2.17** | 2.24 | **2.45** |
| worst | 3.92 | 3.91 | 3.27 | 3.39 | 4.81 | 4.71 |
| p99: familiar, small | 0.83 | 0.76 | 0.80 | 0.74 | 1.00 | 0.98 |
| the same in a rush | 1.22 | 1.10 | 1.37 | 1.29 | 1.23 | 1.44 |
| familiar, large | 1.66 | 0.72 | 1.17 | 0.99 | 0.98 | 0.91 |
| the same in a rush | 1.31 | 1.04 | 0.73 | 1.43 | 0.78 | 1.08 |
| first-time, small | 2.50 | 2.40 | 1.95 | 1.90 | 2.23 | 1.96 |
| the same in a rush | 2.22 | 2.01 | 1.99 | 1.93 | 2.39 | 2.19 |
| first-time, large | 2.94 | 2.90 | 3.27 | 3.39 | 2.57 | 2.95 |
| the same in a rush | 3.92 | 3.91 | 3.09 | 3.27 | 4.81 | 4.71 |
| familiar panel | 1.61 | 0.98 | 1.30 | 0.87 | 1.14 | 0.99 |
| the same in a rush | | | | | 1.12 | 1.31 |
| first-time panel | 3.34 | 2.74 | 2.53 | 2.00 | 3.30 | 2.90 |
| familiar, filtered* | 0.99 | 0.74 | 0.81 | 0.87 | 1.21 | 1.37 |
| first-time, filtered* | 1.69 | 2.07 | 1.45 | 1.43 | 1.40 | 2.06 |
| familiar, grouped* | | | 0.69 | 0.69 | 0.66 | 0.65 |
| first-time, grouped* | 3.18 | 2.59 | 2.75 | 2.30 | 2.82 | 2.95 |
| first-time, widened* | 0.84 | 0.76 | 0.81 | 0.89 | | |
| history* | 0.87 | 0.65 | 0.93 | 0.77 | 0.81 | 0.77 |
| bytes a question on a 128 Kb/s link | 756 | 763 | 761 | 753 | 740 | 746 |
| the busiest 20 s of any link | 36.5% | 34.9% | 35.6% | 30.4% | 41.6% | 39.5% |
| coordinator: cores | 0.36 | 0.35 | 0.34 | 0.33 | 0.36 | 0.38 |
| coordinator: MB | 675 | 563 | 591 | 566 | 590 | 478 |
| all branches: cores | 5.9 | 4.3 | 4.9 | 3.6 | 5.1 | 4.4 |
| all branches: GB | 26.0 | 26.2 | 26.1 | 26.3 | 25.7 | 25.9 |
| loading, s | 152 | 137 | 180 | 137 | 164 | 156 |
| the whole run with loading and the lab, core-seconds | 4,387 | 2,961 | 4,126 | 2,820 | 3,960 | 3,035 |
| the emulator's lateness: p99, ms | 1.8 | 1.2 | 1.8 | 1.1 | 1.1 | 3.0 |
| the machine's cores waited for its host's, s | 12 | 6 | 56 | 18 | 38 | 205 |

Every answer was exact, and the emulator kept time in every run. The host was busiest during the last, which may account for some of its waits.

These are the five slowest of each run. Unless marked, each is a first-time question for 1,000 items, and r means in a rush.

| Seed | Old | New |
| --- | --- | --- |
| 290101 | 3.92 r, 3.39 r, 3.34 (first-time panel), 3.26 r, 3.21 r | 3.91 r, 3.38 r, 3.24 r, 3.14 r, 3.10 r |
| 290102 | 3.27, 3.12, 3.09 r, 2.93, 2.75 (first-time, grouped) | 3.39, 3.27 r, 2.47 r, 2.40, 2.37 |
| 290103 | 4.81 r, 3.99 r, 3.55 r, 3.30 (first-time panel), 2.82 (first-time, grouped) | 4.71 r, 3.68 r, 3.45 r, 3.09 r (500 items), 2.95 (first-time, grouped) |

## What it shows

**The p99 did not move:** it is better on one seed, the same on one and worse on one. Both builds meet this benchmark's target of 4 s on all three, and the reference fleet's 2.5 s on two.
That it looks better than 415's 2.4 to 6.8 s is no gain of these changes, since the old build does as well here. The seed that gave 6.8 s was not run again.

On every seed:

- Branches take 14 to 27% less CPU, and loading takes 5 to 24% less time.
- The coordinator takes 4 to 19% less memory.
- The median is 0.03 to 0.05 s shorter. Outside rushes, the panels' p99 is 0.15 to 0.6 s shorter.

The coordinator's CPU and a question's bytes are as they were.

The slowest are still first-time questions for 1,000 items. On each seed, one of the two slowest lost its third round and gained little or nothing by it (3.92 to 3.91 s, 3.27 to 3.39, 3.99 to 3.68).
A mean branch's report for it grew by 26 to 40%, and that round took 0.2 to 0.3 s longer.

## What got worse

Each of these is on two seeds of three, and is the worst of a few questions. We did not look for the causes.

- Familiar large questions in a rush, by 0.3 and 0.7 s.
- First-time filtered questions, by 0.4 and 0.7 s, and familiar ones by 0.06 and 0.16 s.
- First-time large questions outside rushes, by 0.1 and 0.4 s.

On 290103 every familiar class was slower in the rush. On all seeds the branches took under 1% more memory.

## What it does not show

This has 80 branches, one coordinator with cores to spare, and no faults. [The whole fleet](692-the-whole-fleet.md) misses the target.
Each build ran once on a seed, so we do not know how far two such runs differ. The changes that followed `13360e23`, such as deeper outlines (`5404b5e5`), are not in it.
