# 2401: Many more draws

A test that draws fresh randomness can fail once in some tens of runs. A model ran such tests far more often than CI does, with `-tags e2e` and without the race detector, on a machine at a load of 70 to 260.
CI makes 100 draws of each `rapid` test, and one run of each other test.

## The wait that is quoted

The sweeps called that test's `askTwice` on numbered seeds. The narrow one keeps to slow links and to worlds that are not tiny. They found [bug 2400](../bugs/scheduling/2400-an-overrun-named-no-wait.md).

| Code | Sweep | Draws | Failed |
| --- | --- | --- | --- |
| Before | whole space | about 23,000 | 3 |
| Counting the replies' bytes (not kept) | narrow | 30,000 | 10 |
| An overrun is over budget | narrow | about 70,000 | 1 |
| And the view keeps its thresholds | narrow | 120,000 | 0 |
| The same | the test itself | 40,000 | 0 |

A quoted wait is still an estimate, so this shows only that failures are rare.

## The others, which all passed

| Tests | Draws or runs of each |
| --- | --- |
| The `rapid` tests of `branch`, `coordinator`, `display`, `item`, `report`, `roster` and `textfile` | 100,000 |
| Those of `lab/netmodel` and `wire`, and those of `plan/select_test.go` | 30,000 |
| `plan`: a liar, and a rogue with several sets of books | 15,000, of which 10,000 after the fix |
| `plan.TestQueriesAgreeWithBruteForce` | 10,000, of which 7,000 after the fix |
| The `rapid` tests of `link/protocol` | 10,000 |
| `plan.TestTPUTAgreesWithBruteForce` | 5,000 |
| `lab/oracle.TestAgreesWithBruteForce` | 100 |
| `console.TestTheConsoleSaysWhatTheCommandLineSays`, `roster.TestNoHistoryHidesALossAndOneAcceptanceEndsAny`, `store/tail.TestAgainstModel` | 30 |
| `store`: both backups under load, both tests of damage, `TestAgainstModel`, `TestWindowsUnderLoad`, `TestConcurrentReaders` | 30 |
| `e2e`: `TestAnswersAreTrueWithACensusAndSlabs`, `TestFiltersAndGroupsAgainstAPlainSum` | 29, 28 |
| `store`: `TestPowerLoss`, `TestReadsWhileKeysMove`, `TestATailAgainstModel` | 27, 25, 15 |
| `store`: `TestKill`, `TestEverythingAtOnce`, `TestWholeLives` | 13, 12, 12 |
| `store`: `TestFailureThenPowerLoss`, and with a tail | 8, 7 |
| `lab/check.TestFleetKeepsItsPromises` | 6 |

Counts under 30 are what fitted the time. `store.TestPowerLossWithATail` did not finish one run in 12 minutes on part of a core.
The lab's sequences and benchmarks, and the tests of `deploy`, `enrol`, `link` and `ship` that draw only addresses, pauses or keys, were not repeated.

## One failure that was not mended

`lab/check.TestAFleetWithKeysOnDiskKeepsItsPromises` broke `healthy` in one of six runs, with seed 212625674. Three branches were `late` in 5 to 9 of about 20 seconds.
In those seconds another branch was down, so the answers were incomplete anyway and did not wait for stragglers. The median batch then took 28 ms, against 2 to 4 ms at the start.
So we infer that the fleet was starved of cores. Two more runs of that seed had no such answer, but a seed does not fix the timing. The test is unchanged, and can fail so on a machine that is this busy.
