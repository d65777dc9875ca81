# Reading the replaced tests

A test may be replaced only by one as strict, and somebody who did not write the change must check it. This is that check, of `c6f6f08`.
It was mostly reading: three old tests and the one with a skip were run. No test was changed.

## The shipper beside logrotate

**As strict about counts. Looser about the alarm, and mostly by necessity.** `TestRealLogrotate` has the same workload, seeds and limits. Every line must still count exactly once.

The old test forbade the alarm that the newest files have vanished. `TestALossCanLookLikeOneRotation` shows that a shipper which admits a real loss cannot pass that.
A model now says at each poll whether the alarm must come, may come, or must not. What it can hide:

- This workload never lets rotation outrun the shipper, so each alarm that the model allows is a false one to a user. That is bug 110, which keeps its own test that is expected to fail.
- If the shipper last saw an empty log and a poll raced with logrotate, or two empty files have one time, both answers pass. `TestTheAlarmComesExactlyWhenItIsDue` has no race.
- The model restates the shipper's rule, and asks the shipper whether it has finished a look. It finds a slip in the code, but not a wrong rule. It even forbids the alarm in an open case of bug 16, so that mend must change it.

## `lab check`

**A producer skips a number only after a batch that was no duplicate: as strict.** After a duplicate a gap may be a real loss, so the branch is [rightly behind](../../docs/internals/fleet-state.md) and the old workload was wrong.
The skip is put off, not dropped, the random draws are the same, and the judge is unchanged. Nothing here now sends a mistaken skip to a process that has given only duplicates.

**The rogue's receipts may name another epoch: as strict as it can be.** Only that one rule is lifted, and only for the rogue. Its receipts are still held to `once` and `durable`.
The cause was found by reading, so a needless new epoch that only a rogue's lies can bring about would pass.

**Out of date: too loose at first.** The administrator ran `accept-roster` as soon as any coordinator said so, which could hide a lost edit, or a coordinator that would never have caught up.
It now does so only after a lost store, and only when every coordinator says so, since none is then left to write the edit back.

## The separate checker

**No limit on time and no rule on totals or bounds changed.** Five scenarios and five lies are new. It now allows two kinds of 503 and `accept-roster`, which the old rules forbade. That is a cost in availability, not a mistake of the old checker.

- "Cannot save" passes only while that coordinator's writes fail and it has no etcd. That is tight.
- "Out of date" needs a change by another process, and a lack of etcd or a lost store. After a lost store any earlier change will do, so a needless refusal then passes.
- Its administrator waits 75 s with etcd, and a write-off forgives only lower versions from before a lost store. So it is stricter than `lab check`. A needless write-off just after an outage of etcd passes `recovers`, but an edit that it lost is still reported.
- After a write-off whose reply was lost, any version may stand for any earlier roster when an answer's branches are judged.
- The rule for write-offs was changed after seed 24 broke `recovers`, so that a second `accept-roster` passes. That is safe, since a branch had shown a later change. But one `accept-roster` does not always do.
- A restore that may lack a producer waits for `accept-loss`, which its administrator gives to any branch that stays behind for 70 s. So it cannot see a needless wait for a person.

## The 18 tests of `368bc46` that are gone

None was lost without cause, and none was put back.

| Tests | Verdict |
| --- | --- |
| `TestALedgerOfVersion1GoesOn`, `…Version2GoesOn`, `TestALedgerThatIsLostOrOldIsNotTrusted`, `TestTheLedgerForgetsAcrossRestarts`, `TestTwoShippersOfOneLedgerAreNoticed` | Renamed: the ledger is now the outbox. Same checks. |
| `TestNestedPrefixesShareTheirClasses`, `TestAPrefixIsRefusedOnlyWhileOpenTablesHoldEveryClass` | Renamed: classes are now codes. Same checks. |
| `TestEachClassLeavesCreditForThoseAboveIt` | Renamed: classes are now priorities. Same limits. |
| `TestABatchRefusedAsFullLeavesItsSlotsToTheRestOfItsGroup` | It fails under the [new rule for the limit](../decisions/store/170-a-full-branch.md), which takes its first batch. `TestABatchIsRefusedIfItsOwnGroupHasFilledTheStore` is as strict for that rule. |
| `TestAListingReplacesABorrowedReportThatLeavesRowsInDoubt`, `TestAViewsOwnReportReplacesANewerOneThatLeavesRowsInDoubt` | Lost with their rule: [the newest report](../decisions/proof/175-the-newest-report.md) now counts. Both fail, with 18 certain rows where they ask for 100. Three tests hold the new rule. |
| `TestAnItemThatClimbsFarDownEveryListIsNamedInTime`, `TestItemsThatKeepInStepAreNotNewcomers`, `TestOneScoutCannotMakeAClimber`, `TestAScoutThatFailsOrSlowsIsReplacedAndOneThatForgetsGoesOn` | Lost with [the scouts](../decisions/planning/179-no-scouts.md). |
| `TestValuesThatAreAllZeroTakeNoMemory` | Lost with the [shared zeros](../decisions/scheduling/215-packed-reports.md). `TestHardTrafficIsPackedSmall` bounds what zeros take now. |
| `TestManyHosts` | Replaced by the tests in `internal/lab/bench/spread_test.go`, which keep its cut, its stranger and its lost data. No test then asked whether a second run finds the coordinator warm. A new `TestManyHosts` does, by the coordinator's own word. A coordinator no longer outlives its run, so a second run must find it cold, even beside the first one's data, and a later phase must find it warm. |
| `TestAnonymousNamesAreForgottenOnlyOnceCoordinatorsHaveHadTheirChance` | Lost with its subject: there is one anonymous name now. `internal/coordinator/loss_test.go` still demands that many unseen starts hide no loss. |

**One skip is new**, in `TestAProducerRestartedDuringAStallLosesNothingThatItConfirms`, for a machine that cannot hang a disk. The test ran and passed.
The skip cannot go unnoticed, since `TestAHungDiskHoldsOnlyItsOwnBranchsUpdates` fails on such a machine.
