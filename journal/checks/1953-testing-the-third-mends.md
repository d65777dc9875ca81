# 1953: Testing `1fec2a96` and the mends since

Nine models that had written none of the code tried to break it, on real processes. A find is a script that failed repeatedly while its control passed, so some share a cause.

| Part | Losses | Wrong answers | Others | Of those, caused by a mend since `4b159d91` |
| --- | --- | --- | --- | --- |
| The core, with records held against the promises | | 2 | 3 | |
| Clients, outputs and connectors | 6 | 6 | 7 | 5 |
| The operator's tools | 1 | 7 | 5 | 3 |
| The new mends of logs and caches | 1 | 4 | 4 | 8 |
| Those of headquarters | | 4 | 5 | 5 |
| Those of the store | | 2 | 3 | 4 |
| Those of bounds, memory and outputs | | 2 | 5 | 3 |
| The later mends of logs and moves | | 7 | 3 | 7 |
| The later mends of headquarters | | 3 | | 3 |
| All 80 | 8 | 37 | 35 | 38 |

Check 1558 had 62, from seven models. None was a wrong sum of the batches that an answer named. [The old cases](1905-the-old-cases.md) showed five more.
Bugs 1611, 1858 and 1950 to 1952 are still open, with a form of 1701. No tester has tried 1610, 1810, 1811, 1859, or the last mends of 1710 and 1903. 1408 and 1801 to 1803 were only read.

## Second readings

The other changed tests that were read are as strict as before.

| Changed test | Outcome |
| --- | --- |
| The lab's `window-bounded` | Two waivers are gone. One is new, for open bug 1806, and is wider than that bug. |
| `lowerAfterALostJoin` | Weaker: it no longer shows that a revocation's receipt is enough. |
| `TestFailOver` | Its question has a `wait`, which P58 allows. Another test has a slow server with none. |
| `TestALateRequestTakesNoConfirmedEdgeAway` | It demands bounds where it forbade them, by bug 1502. |
| The test of dead neighbours | Its live peer speaks first, as a branch does. |
| The twins of bug 576 | They are no twins, so the bug is open again. |
| The last changes to the tests of bugs 1371, 1502, 1806, 1810 and 1859 | Not read. |

## The outside cases and checker

At `4c88ead9` the checker broke no promise with one coordinator or with three: 479 faults and 8,603 answers. Its scenario of a move in the wrong order fails. It demands that the former coordinator refuse to start, but its coordinators share a note, which keeps the new ones from beginning etcd. With a `--note` for each it passes with all its demands.
We tried hearing another's note only after that. The scenario passed, but a lost etcd then had a roster to write off, so it was undone.
The storm's alarms on P36 and P284 were its harness's, and those on P30 were bug 1502.
Every folder of cases was run, each at some commit between `1fec2a96` and `70a410da`. Two cases fail, as in check 1558. One more failed its own set-up once in five runs.

## Cost

By the method of [1071](1071-what-the-mends-cost.md). Each run answered all 907 questions rightly. But the host was busy, and in four runs the emulator did not keep time, so the cost is not known. The 7.32 s came where it was furthest behind, which does not rule out the code.

| | `4b159d91` | `c2fbd400` |
| --- | --- | --- |
| Median, s | 0.699, 0.754, 0.718 | 0.849, 0.710, 0.719 |
| p99, s | 2.36, 3.06, 2.55 | 7.32, 2.63, 2.81 |
| The coordinator's MB | 398, 584, 545 | 925, 458, 570 |
| Loading the branches, s | 157, 273, 216 | 151, 227, 209 |

A later set answered all 907 rightly too. Its p99 is about 6% above the release's in each pair, and we have not traced that.

| | `4b159d91` | `83c45834` |
| --- | --- | --- |
| Median, s | 0.698, 0.711, 0.701 | 0.695, 0.702, 0.701 |
| p99, s | 2.46, 2.34, 2.39 | 2.59, 2.47, 2.52 |
| The coordinator's MB | 438, 496, 443 | 395, 494, 458 |
| Loading the branches, s | 136, 134, 157 | 150, 153, 158 |

## Tests that failed

At a load of about 200 on 32 cores, two runs of the lab broke `healthy` (seeds 958135087 and 341299479). Most of their branches were late at the same times. A third broke it with little other load, during a question by TPUT, so the fix of bug 1804 was undone. That may have caused the first two as well.
The fix of bug 1805 took a loss for a flaw, and so broke two tests of replays. They pass unchanged now.

## Leads that nobody followed

- `lab check --seed 741 --only wrong-clock,cut,blind-start` broke `one-snapshot` once. By reading, the branch took a skipped number and a step of its time for a revert, and the judge does not expect the new epoch.
- With k = 10,000, long keys and 256 Kb/s, a healthy branch was `late` in spite of `wait=60s`.
- Repeated empty starts and restores spoil old windows, though nothing is lost.
- Beside Squid the keeper takes 7% of a core, where it took 2.5%.
- `roster`, `settings` and `accept-loss` take up to a minute to fail over.
