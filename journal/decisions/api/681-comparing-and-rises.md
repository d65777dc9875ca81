# 681. An earlier window is another counter, and rises are bounded by a sum

## The problem

Two lists joined by hand cannot tell a new key from one that was below the cut. The aim was each row's earlier count in no further round, and the exact top k by rise.

## The earlier count

A lookup after the ranking would be a fourth round. So the count travels as another counter, and shares the plain question's view.
The window is in the ask and in each reply's source, and not in the selection. Reports therefore go on bounding missing branches for other questions, and lend their earlier counts only to the same window.
A fault in either window lists the branch as missing. Its report keeps the two apart, so that a plain question does not inherit yesterday's gap.

Yesterday has only whole hours, so the last ten minutes are compared with an hour or two. Refusing that would refuse the usual question. The answer gives both lengths, and tables compare rates.

## Rises

| | Against |
| --- | --- |
| Rank by the sum of the branches' positive changes | If traffic has fallen, that sum is flat noise, and the proof would list it all. Not built |
| A job of its own: leaders, then a list | Two rounds every time, and a second planner. Not built |
| Scale the earlier count by the windows' lengths | The figure could no longer be checked against two plain questions. Not built |
| **Rank by what those changes have above a floor of each branch's own** | The floors add up in the bound |

A branch compares its 16,384 largest items, and keeps at most 2,048. Those numbers, and the 3k candidates, were not tuned. That takes 31 ms at 5 million keys (`BenchmarkRises`).

**Three rounds cannot always prove it.** In steady traffic an item's changes at N branches add up to about √N times one's noise, while any bound from thresholds grows with N. So only rises that stand out are certain.
An unproven answer lists the branches that leave it open as over budget. The first version listed none, which the interface allows only in an unverified answer.

## Waits

Real processes with an hour of 12 minutes, on a busy host. Seconds, for the first asking and the next three. These answers were not checked.

| 8 branches of 5 million keys, 128 Kb/s and 600 ms, `churning`, seed 6802 | First | Familiar | Certain |
| --- | --- | --- | --- |
| k = 10, the last 5 minutes | 1.5 | 0.66 to 0.68 | all |
| then compared | 0.69 | 0.66 to 0.68 | all |
| by path | 2.5 | 0.65 to 1.3 | all |
| by rise | 2.0 | 0.83 to 0.91 | all |
| by rise, the last minute | 2.9 | 1.04 to 1.07 | all |
| by rise, k = 100 | 3.0 | 0.77 to 0.81 | all |
| by rise, k = 1,000 | 7.0 | 2.4 to 2.6 | 167 to 183 |

| 150 branches of 100,000 keys, reference links, `mixed`, seed 6803, a load of 137 | First | Familiar | Certain |
| --- | --- | --- | --- |
| k = 10 | 1.6 | 0.82 to 1.0 | all |
| then compared | 0.77 | 0.67 to 1.0 | all |
| by rise | 3.7 | 1.4 to 1.8, in one round | 2 |
| by rise, equal windows | 4.6 | 1.0 to 1.6, in one round | 1 |
| by rise, k = 100 | 3.0 | 1.3 to 1.9, in one round | 0 |

So a familiar rise takes a plain question's one round, but is not as fast.

At first a familiar top 10 took two rounds, 1.45 to 2.1 s (6 such large branches, `mixed`, seed 6801). We had guessed that the candidates would be as steady as a top list, but the last of them change with every asking.
A query now ends after one round if its rises are proven, or if they cannot be and a further round would lower the bound by less than a third. The two runs differ in their traffic, so they do not give that change's gain alone.

## Checks

`TestRisesAgreeWithBruteForce` faces the rule, and six mutations of it are caught. `lab check` asks by path, compared and by rise, though it compares nothing in a full or forgetful fleet.

| Seed | Faults | By path; compared, with rises | Result |
| --- | --- | --- | --- |
| 119449488 | 769 | 329; 413 | `last` broken 3 times. The judge did not know that `widen` goes to midnights beyond 48 hours. With that mended, the same record keeps every promise |
| 581147272, `--memory-keys=40` | 386 | 307; 185 | `available` broken: after a restore, one branch refused a batch with counts near 2^50 for 3 s. The likely cause is [what a reused slot inherits](../time/013-windows.md). That is not mended here. All other promises were kept |
