# 2510: Testing `bb344330` and the mends since

Seven models that had written none of the code tried to break it, on real processes. A find is a script that failed repeatedly while its control passed.

| Part | Losses | Wrong answers | Others | Of those, caused by a mend since `bb344330` |
| --- | --- | --- | --- | --- |
| The core, with records held against the promises | | | 4 | |
| Clients and connectors | 3 | 5 | 3 | |
| The operator's tools | 6 | 1 | 2 | |
| The new mends of headquarters and the client | | | 4 | 2 |
| Those of spools and imports | 1 | 1 | 3 | 2 |
| The later mends | 1 | 2 | 1 | 2 |
| The last ones | | 1 | 1 | 1 |
| All 39 | 11 | 10 | 18 | 7 |

[Check 2310](2310-testing-the-fourth-mends.md) had 47. Most losses and wrong answers are in how a cache's settings and logs are understood. The fixes of 2302, 2451 and 2480 caused new bugs, and were undone.
Each find is mended or an open bug, but for 2456, which got only better advice. No tester tried the last wording of that advice, or 2502 under real load.

## The promises, at `7195a35c`

An eighth model ran the frozen checker and the cases. Since that commit only the lab's judge, tests, documents and one sentence of advice have changed.

| Coordinators | Faults | Acknowledged batches | Answers | Broken | Excused |
| --- | --- | --- | --- | --- | --- |
| 1 | 1,360 | 123,597 | 32,008 | 0 | 13, all for a lost store |
| 2 | 18 | 18 | 19 | 0 | 0 |
| 3 | 1,095 | 89,473 | 20,995 | 1 | 0 |

No acknowledged count was lost, and no answer was wrong. But 6 of its 54 runs failed:

- One broke `recovers`. `accept-loss` got [bug 975](../bugs/fleet/975-success-without-a-store.md)'s 503 while etcd had lost its store, which the frozen judge does not expect. The branch recovered without a second call.
- Three runs of `move-new-first` ended in their set-up, as [check 2003](2003-a-move-that-needs-no-refusal.md) explains.
- Both four-minute runs of `test/shipping` (seeds 9130 and 9131) ended with branches that waited for a person. Each had a second restore before one with `--no-new-producers` was whole, which needs that flag again since bug 1133. Its judge found no breach in 1,021 faults, and the totals were right after `accept-loss`. That harness is not mended.

Of 215 cases, 213 passed with their controls, and `long` passed at `04a00aba`. `squid-rotate-without-spool` is open bug 946. `no-drop-param-during-import` demands an exact answer across a true gap ([check 1070](1070-testing-the-mends.md)).
`make demo`, `go install`, `make dist` and the amd64 package worked from a fresh clone.

## Tests that failed

| Test | Outcome |
| --- | --- |
| `plan.TestTheWaitThatIsQuotedSuffices` | A bug of the system: 2400. |
| Two tests of `accesslog`, and two of `deploy` | Races in the tests (2420), and probably 2423. |
| `e2e.TestEachOfManyNewAskersIsAnsweredThoughNoneHasReadYet` | A bug of the system: 2500. |
| The lab's `healthy`, twice at a load over 130 | We infer starved cores ([check 2401](2401-many-more-draws.md)). `scripts/test-all` now runs that package alone, and fewer of the others at once. |
| The lab's `window-bounded`, seed 381882398 | A bug of the judge: 2504. |
| The lab's `stays-bounded`, seed 356587803 | Open bug 2505. |
| The lab's `window-bounded`, seed 17623715 | Mended later: [2800](../bugs/store/2800-a-late-tip-prolonged-a-loss.md). |
| `accesslog.TestARequestThatNginxCannotReadIsAnError`, once | The spool lacked the line that the log read next had. We infer that nginx was still lingering on that connection. The test now waits for the line, and still demands just one. It had no second reader. |
| `inputs/cases/standing-bom-a`, once | The case races with the first standing answer, which was true for its snapshot. |

The lab's last two came from 36 runs of `TestFleetKeepsItsPromises`, twelve at a time. Its judge has no waiver for either, so **a full run can still fail now and then.**

With seed 17623715 a branch had replayed a loss 27 s earlier. etcd and a coordinator's folder then went back, and the branch was `behind` for 76 ms. Every window with that moment was refused afterwards, as overlapping a replayed loss.
By reading, a doubt leaves a loss on record if a batch arrives before it ends. We did not find what raised the doubt.

## Second readings

| Changed test | Outcome |
| --- | --- |
| The judge's rule on a missing branch's start (2460) | Stricter than before, and still looser than P34. |
| `window-bounded` for a slow clock (2504) | It allows more, and just what the manual's precision of an edge does. |
| `TestFailOver`, the tests of 2420, and those of secret files | As strict, or stricter. Four timeouts of the caches themselves are longer. |
| The test of 2452 | It had lost its first form, which still fails. That is back, as bug 2503. |
| The test of many new askers | The race detector no longer sees it (2500). |

## Cost

The everyday benchmark ran in turns, with the command of [1071](1071-what-the-mends-cost.md). All 907 answers of each run were right, and the emulator kept time.

| | `4b159d91` | `7195a35c` |
| --- | --- | --- |
| Median, s | 0.691, 0.699, 0.710 | 0.714, 0.702, 0.700 |
| p99, s | 2.26, 2.51, 2.62 | 2.46, 2.33, 2.34 |
| The coordinator's MB | 394, 398, 665 | 442, 462, 429 |
| The host's processor time, s | 3,091, 3,250, 3,136 | 3,477, 3,237, 3,305 |

## Leads that nobody followed

- An accepted block with subrequests may hide later bypasses inside it, and a site's own `log_subrequest on` later slices.
- `/metrics/branches` may give a rate of 0 for a dead shipper, and the CSV of a standing traffic answer has no age.
- A resumed import may drop the gap for unreadable late lines.
- Squid once refused requests after `chown -R root` of the spool's folder and a rotation. Two more runs served.
