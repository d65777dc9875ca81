# 3584: A soak of the tests

`make test` passed, and then failed in four tests on the same commit. We ran those and most others again, on 32 cores that other work kept at a load of 120 to 300.

## The four

| Test | Failed before | Cause | After |
| --- | --- | --- | --- |
| `TestAStepThatIsUndoneOvernightShiftsNoWindow` | 28 of 320 | the product: [3580](../bugs/time/3580-a-held-request-put-off-an-agreement.md) | 0 of 200 |
| `TestMarksThatMergeKeepTheEvidenceOfARevertWithMemory` | 0 of 120 on four cores, 5 of 68 on two | It asked while the branch was reconnecting in a new epoch. Once, too, `cryptotest.SetGlobalRandom` raced with a closing connection | 0 of 48 |
| `TestAnOddHostLeavesTheSameBytesInVarnishsOwnLogAsAnHonestRequest` | 0 of 60, and at once with each deletion delayed | It looked while Varnish was deleting its files | passes with that delay |
| `TestFleetKeepsItsPromises` | 4 of 39 | Its message was lost, so the cause is not known. One failure was [3581](../bugs/scheduling/3581-one-accepted-loss-cost-an-answer.md), one [3582](../bugs/link/3582-a-narrowed-path-was-found-late.md), and two broke `healthy` at a load near 300 | too few runs to say |

On one core each, two runs of the last broke only promises of time. No figure was wrong.

## The rest

| Runs | Failures | Mend |
| --- | --- | --- |
| 504 of `test/...` | the race above | |
| 2,176 of other unmarked tests and fleets | `TestAnalystsAreAnsweredAndChecked` had refusals. It passed 0 of 6 in the crowd, and 8 of 8 with cores | It and four like it run alone |
| | A test of Squid sent requests before its shipper had reported the gap | It waits for the gap |
| 762 after a merge | A new test of months lacked `remove=true`, and is skipped without etcd | It has that |
| | A thief's test ran out of time | It runs alone |
| 8 of all of `link` | two, by [3583](../bugs/link/3583-five-askers-passed-the-share.md) | in the link |
| 7 of the check's sequences | two broke `healthy` in the crowd | none |

The heavy tests of the stage `background` were not repeated, but for those of `link`.

## Does the runner crowd the machine?

The units used 0.46 of a core for each test that ran at once, and the fleets 0.22 to 0.28. Each took a load above that of `make test` with almost no failure, so they keep their 32 and 48 at once.

The last stage was not alone. In the failed run the flood of distinct URLs took 510 s and the stage ended at 595 s, so the judge's fleets probably shared the disk with it.
After one stall of its host, a healthy branch can be `late` for nine seconds, and the judge allows about five. That stage now waits for the long fleets, and runs 6 tests at once, not 12. We expect that to cost two or three minutes, and did not time it.

A short check draws 3 to 13 histories, so about one run in some hundreds would judge none, and fail for that. It now also asks for a history and a comparison after its recovery.
