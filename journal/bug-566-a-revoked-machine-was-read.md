# Bug 566: what a revoked machine sent after its revocation was served (open)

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

Taking nothing from any branch while outdated would be simpler. But a disk that was lost meanwhile would then go unnoticed, as in [bug 20](bug-20-an-old-disk-counted-too-soon.md).

**What its tester found.** At first a ledger that lacked more than eight revocations took nothing from anybody. A branch that lost its disk meanwhile was then counted as empty in an exact answer, and a burst of revocations had healthy branches listed as unreachable.
And any revocation that came after the machine was last heard voided its reports, which left a busy branch without bounds after 13 ordinary revocations of 16. Both are undone. `TestACoordinatorThatLacksManyRevocationsStillRaisesMarks` shows the first.

**Tests.** `coordinator.TestWhatWasReadFromAMachineAfterItsRevocationIsNeverServed`, `TestAnOutdatedCoordinatorTakesNothingFromAMachineThatAStampShowsToBeRevoked` and
`TestWhatWasReadFromARevokedMachineBeforeAnyWitnessDoesNotOutlastTheRecovery`, and `roster.TestARevocationVoidsReportsOnlyIfItsMachineWasHeardAfterIt`. With real processes, neither the cut nor the lost disk shows the key any more.

**Cost.** A branch whose reports are dropped is unbounded at every coordinator until its next machine answers. That can follow an ordinary revocation, if etcd takes over 2 s to tell of it, or the clocks differ by as much.

**Still open.** A lone coordinator on an old disk keeps what it read from the thief if eight more revocations followed, or if it restarted before a witness came. The case `8` of the second test is marked.
One fix is left to try there: to drop the reports of every machine that was heard. That would spread the cost in bug 568 to every branch.
So does one that is cut off from etcd for under 2 s. Two coordinators' clocks are compared, so one that is behind keeps what it read for that long after the revocation. After a restart during a cut, the revocation must name its branch, which one with `--force` may not.
[Bug 568](bug-568-a-thief-raised-a-mark-before-any-witness.md) is what stays of the marks.
