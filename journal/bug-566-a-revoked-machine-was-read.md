# Bug 566: what a revoked machine sent after its revocation was served

**How it shows.** c1 is cut off from etcd, and c0 confirms the revocation of a. The thief then adds 10^9 to a key. c1 gives 503, but goes on reading a.
Once c1 has caught up, a is missing, and is counted at that last snapshot: the key is first, and certain. A lone coordinator on an old disk does the same.
It also raised a's mark by a thief's batches, and renewed the thief's certificate. The real branch was then behind until its loss was accepted.

**Found by** a tester with real processes.

**Cause.** Being outdated stopped only the answers. Polls and the upkeep of views went on, and nothing dropped their reports when the revocation came.

**Fix** (`roster/late.go`). A stamp has digests of the newest eight revoked serial numbers, so an outdated ledger knows whom it lacks. No reply of such a machine is counted or raises a mark, and it is not renewed.
If the ledger may lack more than the stamp names, that holds for all branches. Each reply is held against the revocations too, since a connection could outlast one by a second.

A coordinator may also read the thief before any stamp has reached it. So it notes when each certificate last raised a mark. If etcd brings a revocation from before that, the mark gets a new generation that forgives nothing,
and `since` rises to it. That drops the branch's reports just as an accepted loss does, also those on disk. After a restart, the time in its own copy of the mark serves.
If its store has lost the revocation, the stamp that names it has the same effect on any machine that this process has heard.

Taking nothing from any branch while outdated would be simpler. But a disk that was lost meanwhile would then go unnoticed, as in [bug 20](bug-20-an-old-disk-counted-too-soon.md).

**Tests.** `coordinator.TestWhatWasReadFromAMachineAfterItsRevocationIsNeverServed`, `TestAnOutdatedCoordinatorTakesNothingFromAMachineThatAStampShowsToBeRevoked` and
`TestWhatWasReadFromARevokedMachineBeforeAnyWitnessDoesNotOutlastTheRecovery`, and `roster.TestARevocationVoidsReportsOnlyIfItsMachineWasHeardAfterIt`. With real processes, neither the cut nor the lost disk shows the key any more.

**Cost.** A branch whose reports are dropped is unbounded at every coordinator until its next machine answers. That can follow an ordinary revocation, if the machine was heard in the moment that etcd took to tell of it.
While a coordinator lacks over eight revocations, it raises no mark and renews nobody.

**Limits.** Two coordinators' clocks are compared, so one that is behind keeps what it read for that long after the revocation. After a restart during a cut, the revocation must name its branch, which one with `--force` may not.
[Bug 568](bug-568-a-thief-raised-a-mark-before-any-witness.md) is what stays of the marks.
