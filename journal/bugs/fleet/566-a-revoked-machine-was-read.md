# Bug 566: what a revoked machine sent after its revocation was served

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it shows.** c1 is cut off from etcd, and c0 confirms the revocation of a. The thief then adds 10^9 to a key. c1 gives 503, but goes on reading a.
Once c1 has caught up, a is missing, and is counted at that last snapshot: the key is first, and certain. A lone coordinator on an old disk does the same.
It also raised a's mark by a thief's batches, and renewed the thief's certificate. The real branch was then behind until its loss was accepted.

**Found by** a tester with real processes.

**Cause.** Being outdated stopped only the answers. Polls and the upkeep of views went on, and nothing dropped their reports when the revocation came.

**Fix** (`roster/late.go`). A stamp has digests of the newest eight revoked serial numbers, so an outdated ledger knows whom it lacks. No reply of such a machine is counted or raises a mark, and it is not renewed.
Each reply is held against the revocations too, since a connection could outlast one by a second.

A coordinator may also read the thief before any stamp has reached it. So it notes when each certificate last raised a mark. If etcd brings a revocation from before that, and over 2 s late, the mark gets a new generation that forgives nothing,
and `since` rises to it. That drops the branch's reports just as an accepted loss does, also those on disk. After a restart, the time in its own copy of the mark serves.
If its store has lost the revocation, the stamp that names it has the same effect on any machine that this process has heard.

Taking nothing from any branch while outdated would be simpler. But a disk that was lost meanwhile would then go unnoticed, as in [bug 20](../store/020-an-old-disk-counted-too-soon.md).

**What its tester found.** At first a ledger that lacked more than eight revocations took nothing from anybody. A branch that lost its disk meanwhile was then counted as empty in an exact answer, and a burst of revocations had healthy branches listed as unreachable.
And any revocation that came after the machine was last heard voided its reports, which left a busy branch without bounds after 13 ordinary revocations of 16. Both are undone. `TestACoordinatorThatLacksManyRevocationsStillRaisesMarks` shows the first.

**Tests.** `e2e.TestWhatWasReadFromAMachineAfterItsRevocationIsNeverServed`, `TestAnOutdatedCoordinatorTakesNothingFromAMachineThatAStampShowsToBeRevoked` and
`TestWhatWasReadFromARevokedMachineBeforeAnyWitnessDoesNotOutlastTheRecovery`, and `roster.TestARevocationVoidsReportsOnlyIfItsMachineWasHeardAfterIt`. With real processes, neither the cut nor the lost disk shows the key any more.

**Cost.** A branch whose reports are dropped is unbounded at every coordinator until its next machine answers. That can follow an ordinary revocation, if etcd takes over 2 s to tell of it, or the clocks differ by as much.

## An old disk that could not tell whom it had read

**How it showed.** A lone coordinator on an old disk kept what it read from the thief if eight more revocations followed, or if it restarted before a witness came. It also did if its newest `fleet.db` was put back before one came.

**Fix** (`roster/heard.go`). The file `heard.json` has the serial numbers that have raised each mark here, less those that are known to be revoked. It stays with the saved views when `fleet.db` is replaced.
A stamp that names a lost revocation is held against that list. So are the revocations in a `fleet.db` that may have been put in, and those from etcd that name no branch.

If the store may have lost a revocation that no stamp names, the reports of every branch on the list are dropped, once. Until the coordinator is current again, replies raise marks but are not counted.
Only a read of the store starts that, so a burst of revocations does not. Dropping reports [no longer undoes an accepted loss](568-a-thief-raised-a-mark-before-any-witness.md).

With real processes, a script then made the revocations again within 0.1 s of the witness, before the ledger had looked. `Revoke` and `WriteOff` now look first.

**Tests.** `e2e.TestWhatAnOldDiskReadFromARevokedMachineIsDropped` and `TestTheNewestFleetDBDropsWhatWasReadFromAMachineThatItHasRevoked`, and `roster.TestOnlyLostRevocationsThatNoStampNamesVoidEveryReport`,
`TestARevocationThatNamesNoBranchVoidsWhatTheLastProcessRead` and `TestAQuickRecoveryKeepsNoReportOfARevokedMachine`. With real processes all three cases served the thief's key before the fix, and none does now.

**Cost.** After a store has lost eight or more revocations, every branch can be unbounded until it next answers. A revoked branch can be so after any lost revocation, though its machine never came back.
That can also follow a kill within a second of a revocation, if the next start takes over 3 minutes to come. `heard.json` has about 45 bytes for each branch, and is written when a certificate is new or revoked.

**What its tester found.** The thief's key outlasted the return of the newest state in three ways.

- The newest `fleet.db` was moved away and back, so it was neither a copy nor old. A start now also looks if `heard.json` is newer than that file.
- The thief claimed a high generation, which the file that was put back did not know. Such a start now drops all saved views, and not just that branch's reports. Any branch that is away is then unbounded.
- etcd had the revocation, and `fleet.db` was deleted or from a backup. Such a folder now holds `heard.json` against etcd's revocations too.

The tests are `e2e.TestAFleetDBThatWasMovedAwayAndBackDropsWhatWasReadMeanwhile`, `TestAThiefCannotKeepItsReportsByClaimingAHighGeneration` and `roster.TestAFolderWithoutItsLedgerVoidsWhatEtcdHasRevoked`.

The next tester found that a plain kill within a second of a revocation, and a start over 3 minutes later, then dropped all views too. Now only a `fleet.db` that is new, a copy or older than `heard.json` does
(`coordinator.TestAKillJustAfterARevocationLeavesOtherBranchesBounded`). That tester also added `fleet.TestNoReplyCountsWhileTheLedgerMayLackARevocationThatNoStampNames`.
A third found that a start which never reached etcd made a new `fleet.db` pass for the original. One that has never been merged with etcd now counts as put in (`e2e.TestAThiefsReportsGoWithALostFleetDBThoughTheFirstStartMissedEtcd`).
By reading, a kill between the first write of such a file and the drop may still keep the reports of a thief that claimed a high generation.

## What is open

A coordinator keeps what it read if it is cut off from etcd for under 2 s. Two coordinators' clocks are compared, so one that is behind keeps what it read for that long after the revocation.
To void at every revocation would end both, but that is what left busy branches without bounds. `roster.TestAShortCutOrASlowClockKeepsNoReportOfARevokedMachine` is marked.

An old disk keeps it if a person makes the revocation again before any witness has come. That looks like an ordinary revocation, and a stamp has no time to show otherwise. To give it one was not tried.
`e2e.TestARevocationThatIsMadeAgainBeforeAnyWitnessDropsWhatWasRead` is marked.

`heard.json` is written within a second of hearing a certificate for the first time, so a kill in that second can leave it out. An earlier build does not write it.
[Bug 568](568-a-thief-raised-a-mark-before-any-witness.md) is what stays of the marks.

**Tests that are gone.** `TestARevocationTakesTheBoundsOfItsOwnBranchOnly` has replaced `TestAKillJustAfterARevocationLeavesOtherBranchesBounded`. `TestAnOutdatedCoordinatorKeepsNothingOfAMachineThatIsRevokedAgainBeforeTheRecovery` has replaced `TestAnOutdatedCoordinatorTakesNothingFromAMachineThatAStampShowsToBeRevoked`. Commit `88096316` took out `TestAFolderWithoutItsLedgerVoidsWhatEtcdHasRevoked`, `TestAQuickRecoveryKeepsNoReportOfARevokedMachine`, `TestARevocationThatNamesNoBranchVoidsWhatTheLastProcessRead`, `TestARevocationVoidsReportsOnlyIfItsMachineWasHeardAfterIt`, `TestAShortCutOrASlowClockKeepsNoReportOfARevokedMachine` and `TestOnlyLostRevocationsThatNoStampNamesVoidEveryReport`. Commit `7f38d822` took out `TestNoReplyCountsWhileTheLedgerMayLackARevocationThatNoStampNames`.
