# 791. The everyday benchmark against the release

`bae4d86b` (old) and `81d624b2` (new) ran in turn, with the command, kind of machine and rules of [714](714-the-everyday-benchmark-again.md). Each pair had a new seed, and these are all the runs.
Waits are in seconds, and ∞ is a refusal. Every answer was exact and was checked, and none was wrong. No question failed, and the emulator kept time.

| | 300111, old | new | 300112, old | new | 300113, old | new |
| --- | --- | --- | --- | --- | --- | --- |
| questions | 993 | 993 | 830 | 830 | 761 | 761 |
| refused | 13 | 0 | 12 | 0 | 26 | 0 |
| median | 0.72 | 0.71 | 0.65 | 0.64 | 0.66 | 0.64 |
| p90 | 3.48 | 1.25 | 6.76 | 1.23 | 3.24 | 1.31 |
| **p99** | ∞ | **2.27** | ∞ | **2.73** | ∞ | **2.73** |
| p99 of the answered | 18.71 | 2.27 | 14.61 | 2.73 | 16.84 | 2.73 |
| worst of the answered | 20.95 | 3.65 | 20.70 | 3.29 | 20.61 | 4.33 |
| p99: familiar, small | 1.38 | 0.85 | 0.84 | 0.74 | 0.80 | 0.83 |
| the same in a rush | 1.60 | 1.10 | 0.86 | 0.93 | 0.77 | 1.01 |
| familiar, large | 0.80 | 0.79 | 3.52 | 0.70 | ∞ | 1.11 |
| the same in a rush | ∞ | 1.53 | 7.18 | 0.92 | ∞ | 0.84 |
| first-time, small | ∞ | 2.01 | 14.61 | 2.00 | ∞ | 2.01 |
| the same in a rush | ∞ | 2.18 | ∞ | 1.98 | ∞ | 2.18 |
| first-time, large | 4.31 | 2.74 | 15.15 | 3.14 | ∞ | 3.16 |
| the same in a rush | ∞ | 2.43 | ∞ | 2.74 | ∞ | 4.33 |
| familiar panel | 1.13 | 1.12 | 18.89 | 1.23 | 1.03 | 1.18 |
| first-time panel | 9.82 | 3.65 | 17.98 | 3.29 | ∞ | 3.27 |
| familiar, filtered | 0.74 | 0.70 | 0.72 | 0.72 | 0.75 | 0.98 |
| first-time, filtered | 3.09 | 2.55 | 3.12 | 2.21 | 3.97 | 1.68 |
| first-time, grouped | 1.47 | 1.37 | 8.56 | 3.03 | 2.09 | 1.89 |
| bytes a question on a 128 Kb/s link | 1,182 | 712 | 1,140 | 792 | 1,450 | 879 |
| the busiest 20 s of any link | 45% | 37% | 46% | 31% | 45% | 38% |
| coordinator: cores | 0.29 | 0.29 | 0.26 | 0.25 | 0.28 | 0.27 |
| coordinator: MB | 445 | 328 | 396 | 345 | 432 | 396 |
| all branches: cores | 3.5 | 3.6 | 4.0 | 3.3 | 3.8 | 3.5 |
| all branches: GB | 25.2 | 25.1 | 25.5 | 26.1 | 24.6 | 25.1 |
| loading, s | 138 | 156 | 162 | 161 | 159 | 151 |

**This benchmark's target of 4 s is met on all three seeds, and the reference fleet's 2.5 s on one.** Of each run's five slowest, eight were first-time panels, six first-time questions for 1,000 items, and one was grouped.
On other seeds, 714 had 2.2 to 2.6 s. So nothing shows that the work since has shortened the p99 at this size, or that it has not lengthened it.
Familiar small questions in a rush are slower than the release's on two seeds, by 0.07 and 0.24 s.

**The hard seed,** 280102 of [415](415-the-everyday-benchmark-old-against-new.md), was only simulated, with `--loading 90s`. `410c2c12` had a p99 of 5.7 s, and `81d624b2` **7.1 s, which is worse.** None was refused or wrong.
The slowest was the same in both: 500 items of six regions in a rush, whose round of differences took 9 to 10 s.
