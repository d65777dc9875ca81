# Bug 418: a coordinator that cannot save stays written off

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** In a test, a coordinator's write to its folder took 6 s, and the write-off of dead coordinators ended its seat.
By the code, changes are then confirmed without it until it can save. If it is started without `--etcd` before that, it can answer exact without them.
So can one that was written off while it was cut off from etcd, and comes back with a full disk.

**Found by** reading the code for the fix of [bug 416](416-a-full-disk-passed-for-death.md).

**Cause.** A coordinator showed life only after its write had ended, and the command waits 5 s. It takes its seat back only once it can save.

**Fix of the first case.** Once a renewal or a read that learns a change has waited 1 s for the disk, the coordinator reads the seats in etcd each second, and notes a new call in its seat's `alive` (`keepShowingLife` in `roster/seat.go`).
It asks etcd itself, since the watch may be waiting for the disk, and it does not take `renewing`, which a hung renewal holds. A renewal now keeps `alive`, or one that began before the call would take the answer back.

**Cost.** A healthy disk costs etcd nothing more. A slow one costs a read each second for each wait, and one write for each call.
A coordinator whose disk hangs holds up changes, like one whose disk is full, until it can save, or is stopped and written off.

**Two more ways.** The tester of that fix found these on a frozen file system, with real processes. Each gave a wrong exact answer.

- The log was a file on the hung disk. The ledger logged while it held its lock, so it could not show life. It now logs outside the lock.
- After SIGTERM a coordinator with a hung disk went on running, but showed no life. `Ledger.Run` now shows life from the signal until it returns.
  The cost is that such a process must be killed before it can be written off. This caused [bug 501](501-a-sign-of-life-slowed-a-stop.md).

**Fix of the second case.** A coordinator that cannot save, and finds that another has ended its seat, takes the seat back in etcd (`takeSeatBack`). Later changes then wait for it, or for its branches.
It may have missed a change, so it does not rely on that seat until it has renewed it. Nor does a start without `--etcd`, since the seat's voters are stored under another key than their digest. A process that has begun to end its seat takes none back.
The cost is that its full disk holds up changes again. [Bug 502](502-a-restart-on-a-full-disk.md) does the same after a restart.

**Why the rest stays.** The command also writes off a coordinator that is cut off or down, and changes are then confirmed without it. If it is started without `--etcd` before it has saved that, it answers without them.
Its folder and its branches are then just as they would be if nobody had run the command. So it could only refuse in both runs.

That was tried: `ResumeSeat` relied on no seat. The marked test passed, but `TestALedgerThatIsApartReliesOnItsSeatOnlyWhileThatBinds` and `coordinator.TestACoordinatorThatIsStartedWithoutEtcdStillNeedsMostBranches` failed.
While etcd is down, every coordinator of a pair that restarts would give only 503. The one way out is the command itself, after which that coordinator asks no branch at all, so more answers could be wrong than now.
It would not help a coordinator that runs on while it is cut off, either. The command is a person's word that there is no such coordinator.

**Tests.** In `roster`, `TestACoordinatorWhoseDiskHangsIsNotWrittenOff`, `TestACallThatComesDuringAHungWriteIsAnswered`, `TestAHealthyDiskAnswersACallWithOneWrite`, `TestALogThatHangsDoesNotHoldTheLedgersLock`,
`TestACoordinatorWhoseStopHangsIsNotWrittenOff`, `TestACoordinatorThatComesBackWithAFullDiskHoldsUpAChange` and `TestASeatThatIsTakenBackWithoutTheDiskOnlyBindsTheOthers` pass.
`TestAFolderThatNeverHeardOfItsWriteOffMissesNoChange` is expected to fail.

**Tests that are gone.** Commit `88096316` took out `TestACallThatComesDuringAHungWriteIsAnswered`, `TestACoordinatorThatComesBackWithAFullDiskHoldsUpAChange`, `TestACoordinatorWhoseDiskHangsIsNotWrittenOff`, `TestACoordinatorWhoseStopHangsIsNotWrittenOff`, `TestAFolderThatNeverHeardOfItsWriteOffMissesNoChange`, `TestAHealthyDiskAnswersACallWithOneWrite`, `TestALedgerThatIsApartReliesOnItsSeatOnlyWhileThatBinds`, `TestALogThatHangsDoesNotHoldTheLedgersLock` and `TestASeatThatIsTakenBackWithoutTheDiskOnlyBindsTheOthers`. Commit `02d567ec` took out `TestACoordinatorThatIsStartedWithoutEtcdStillNeedsMostBranches`.
