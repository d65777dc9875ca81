# 413. Breaking the pieces, and the top of those that answered

Missing branches are now bounded by [composed pieces](../decisions/proof/430-pieces-of-a-history.md), and an incomplete answer proves the top k of
the branches that answered. Somebody who wrote neither held both against a recount, and read the tests that those changes and six others replaced.

**One false bound was found, and is mended. None came from the pieces.**

## The recount

[The program](413-recount.go.txt) runs eight branches and a coordinator as processes, and uses the lab only to start and stop them. It keeps each batch under
the epoch and number of its receipt, and adds them up at the snapshots that an answer names. It checks every bound (`also`, `among_answered`, outsiders and both
`unlisted_upper` too), `certain`, `certain_among_answered` and `proven`. A snapshot must have existed, and its batches must fit its time and window to 0.7 s.

- **Branches:** two that stay up, one of them twenty times as large; one that dies; one with `--memory-keys=40`; one with late lines and gaps; a full one; a full one with gaps; one whose disk is restored or wiped.
- **Faults:** six of the branches are killed after up to 40 s, for up to 20 s, and a third of the time again just after they are back. The second with a bad disk is the one with 40 keys. Losses are accepted. The coordinator is killed or gets an old folder, and two branches leave the roster and return.
- **Questions:** random counters, k, prefixes, filters, depths and sets of branches, with windows of 1 to 600 s that are open at either end or closed. A third are repeated.

| Seed | Build | Hour, retention | Length | Answers (incomplete) | Deaths | False figures |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | before | 12 s | 330 s | 4,140 (3,474) | 66 | 1,807 |
| 2 | before | 12 s, 48 s | 200 s | 1,305 (1,159) | 41 | 449 |
| 3 | mended | 12 s | 330 s | 1,912 (1,552) | 65 | 0 |
| 4 | mended | 2 s, so five days | 240 s | 3,335 (2,760) | 45 | 0 |
| 5 | mended | 12 s, 48 s | 150 s | 2,602 (2,042) | 29 | 0 |

In all, a branch that did not answer had finite bounds 5,347 times, and 18,154 rows of incomplete answers were `certain`. There were 19 restores and 13 wipes.
Runs 2 and 3 got no answers for their last part: an old folder took the roster back, which rightly needs `accept-roster`, and the program did not yet give that.

## What was false

All 2,256 false figures were in answers with **a full branch that also had a gap**. `among_answered` gave one number as both bounds, `proven` was true, and all that the branch had put under `(other)` was left out.
So `answered.unlisted_upper` was too low, and the proven list could lack the true first key. `upper` and both kinds of `certain` were right.

A reply had one byte for each counter, and a log's fault took the overflow's place in it. A stopped shipper and a full counter did the same. The overflow now stands behind that byte (`Unnamed.Overflow`), and such an answer has no ratios either.
Failing closed would have needed an `answered.unlisted_upper` that may be null, and would have lost a bound that the branch knows. `TestAFullBranchThatAlsoLacksLinesProvesNoTotal` has the case.

## The replaced tests

| Test | What was looser | Now |
| --- | --- | --- |
| the lab's rule `answered` | A full branch excused the whole list, and the upper bounds were held only against what had names. With the overflow taken out of the product on purpose, it passed all 140 answers | It excuses only `proven`, and the bounds face all traffic. The same record fails 47 times. A true build passes 604 answers of a full fleet, and 506 of another |
| `TestWhatIsForgottenTakesNoMemory`, `floodWithPrefixes` | Half of the memory was allowed, where a tenth is used, so a leak of kilobytes for each view passed | The cache may grow only by the guesses' sixteenth. There is no leak: it stays under 146 kB over 1,500 views |
| the slow disk's three crowds | Heads are no longer due once their write begins, so an answer that left before the sync passed | The crowd must have waited for a sync |
| `TestNoQuestionGoesBackToAnOlderSnapshot` | Every wait saved the records, though nothing waits for that save | Half of the lives do without it. 100 lives pass |
| `TestAReportStandsOnlyWhileItsSenderIsNotRevoked` | The key could be among the items or the outsiders | It must be in the right one |
| roofs that are off the scale | The test went, and any byte is now taken | `TestARoofBeyondTheScaleIsNoPiece` |

These are as strict, given what is now promised: the twin's choice of rows; windows over a written-off loss, in the store, the fleet's story and the lab; the heads' failing save; the alerts' three series, which a real Prometheus sees;
the follower that yields to a spool, whose last second is a reported gap; `--apart-from` in the shipping test; the refusal of an old shipper; and the moves that are interrupted at their note.
Of the deleted tests of the guess by paths, only the names were compared with their successors'.

## Not tried

- Late lines and gaps came by the `Treetop-Lines` header, and not from a real shipper. Those branches were recounted by numbers of batches, and not by the lines' times.
- Links were fast, and the branches had about 1,000 keys. There was one coordinator, and no etcd, revocation or wrong clock.
- The recount does not ask that a missing branch *be* bounded, or at its newest report. The lab's `stays-bounded` and `newest-report` do, and passed 30 and 26 tests in the two runs above.

## A wrong guess

The run with the planted fault also showed a wrong `all_traffic`. That was the judge: when no reading of a `seq` passes, it prints the flaws of the last one that it tried, which need not be the true one. The earlier judge passes that record.
