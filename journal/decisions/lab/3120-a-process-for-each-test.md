# A process for each test

## The problem

CI took 25 to 32 minutes on 32 cores, and one of its last ten runs passed. Four stages ran in turn, and each waited for its slowest package:
`store/tail` took 187 to 975 s, `link/protocol` 585 to 732, `test/e2e` about 620 and `lab/check` 170. Two scripts had lists of tests and packages.

## Where the time went

We ran each test in a process of its own, and read its processor time. Other work kept the machine at a load of 25 to 115, so wall times are too long.

| Package | Processor seconds without the race detector | Wall seconds in CI, with it |
| --- | --- | --- |
| `link/protocol` | 84 | 585 |
| `plan` | 103 | 324 |
| `schedule` | 160 | 346 |
| `repair` | 69 | 246 |
| `store/tail` | 20, nearly all in one test with fresh seeds | 187 to 975 |
| `store` | over 500, of which five tests take three quarters | 474, and 426 more without it |

So the detector's time went to code without goroutines, and to about 25 searches.
The test of the tail was slow for another reason: its file in memory joined all its blocks to tell its size. Adding up their lengths took one seed from 219 processor seconds to 27, with the detector.

The 488 tests of `test/e2e` took 2,200 processor seconds and 5,600 s of waiting and working, with the detector. That is 155 s for the 36 that ran at once, yet the package took 620.
We had expected 16 tests that are not parallel, and found two. One test, of a panel on 300,000 keys, took over 220 processor seconds with the detector and 31 without.
The rest of the difference is probably that of one process, with one collector and one detector for all. We did not prove that.

## Options

| Option | Why not |
| --- | --- |
| Longer lists in the scripts | A package would still wait for its serial tests. `store` has 424 tests, and 117 calls of `t.Parallel`. |
| Everything at full size without the detector, and only the quick tier with it | No test of real sockets or processes would meet the detector. |
| All stages at once | It [starved real fleets](390-tests-in-tiers.md#all-at-once-lost). |
| A call such as `tier.Heavy(t)` | It runs too late to choose a build, or the order. |
| **Comments on the tests, and a program that gives each test a process** | Chosen. It is `lab/testkit/testall`. |

Unmarked tests and then fleets run in turn, as before. Heavy and sequential ones run beside both under `SCHED_IDLE`, and the judge runs last.
We marked `schedule` as sequential, and the program's check refused that: it plans on several goroutines. It is heavy instead.

`TestPowerLoss` and its twin now make their first eight runs side by side, with the same seeds and the same rule for stopping. The twin takes 330 processor seconds.
`TestAFloodOfDistinctURLsDoesNotStopAllCounting` takes 430 s, in which a branch on two cores moves 20 million keys to its disk. It keeps its size, starts first, and is the floor.

## What it costs

All 3,066 tests still run at full size: we compared the lists. The tests of `plan`, `proof`, `repair` and `link/protocol` no longer meet the detector, and nor does the test of the panel.
Those of `schedule`, and 17 more searches, meet it only at their quick sizes. Five of those searches, and about ten tests of `schedule`, are not in the quick tier, and so never do.
Tests of one package no longer share a process, so the detector cannot see a race between two of them.

## Seeds

Property tests drew fresh seeds, so a run could fail for a change that had nothing to do with it. They now have seed 1, and each seed that a `//test:seed` lists. `make soak` draws fresh ones.
The journal had one seed with which such a test had failed ([1557](../../bugs/store/1557-a-scan-copied-a-word-that-other-readers-set.md)).
All others are of fault tests, which keep their own way: `lab/check`, the power losses and the caches' faults still draw a seed in each run.

## Flakes

| Failure | Cause | Mend |
| --- | --- | --- |
| Varnish finds its address in use | probably a child of another test, which held the socket with which the address had been tried | the address is not tried, and its port is one that the kernel never hands out |
| `TestAWayUpOfAFifthOfTheSlowestIsNotSilence` sees 2.15 or 2.39 s of silence | a fault of the link, on virtual time: a short test of the rate gave a link of 24 Kb/s its usual 128. It failed once in 150 runs, and later 22 times in 400 | in the link, by `36b7044e` |

## The first full runs

On an idle machine of 32 cores the builds ended after 1.5 minutes, the units after 5.8, and the fleets after 11. The judge then takes about 3 more, so the target of 12 is missed.

`console.TestBackDoesNotReopenAClosedDrawer` had failed now and then. We first blamed a page that is drawn anew under a click, and made the tests aim again. The real cause was its selector: the panels are answered in any order, and a directory's row opens no drawer.
