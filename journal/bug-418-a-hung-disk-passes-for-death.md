# Bug 418: a coordinator that cannot save stays written off (open)

**How it showed.** In a test, a coordinator's write to its folder took 6 s, and the write-off of dead coordinators ended its seat.
By the code, changes are then confirmed without it until it can save. If it is started without `--etcd` before that, it can answer exact without them.
So can one that was written off while it was cut off from etcd, and comes back with a full disk.

**Found by** reading the code for the fix of [bug 416](bug-416-a-full-disk-passed-for-death.md).

**Cause.** A coordinator showed life only after its write had ended, and the command waits 5 s. It takes its seat back only once it can save.

**Fix of the first case.** Once a renewal or a read that learns a change has waited 1 s for the disk, the coordinator reads the seats in etcd each second, and notes a new call in its seat's `alive` (`keepShowingLife` in `roster/seat.go`).
It asks etcd itself, since the watch may be waiting for the disk, and it does not take `renewing`, which a hung renewal holds. A renewal now keeps `alive`, or one that began before the call would take the answer back.

**Cost.** A healthy disk costs etcd nothing more. A slow one costs a read each second for each wait, and one write for each call.
A coordinator whose disk hangs holds up changes, like one whose disk is full, until it can save, or is stopped and written off.

**Why it is open.** The second case remains: a coordinator that was written off while it was cut off takes its seat back only once it can save. No fix for that was tried.
`showLife` could take the seat back, but it must then never undo the end of the seat at a clean stop, and the folder would still lack the changes that were confirmed before it came back.
Until then, run the command only while every running coordinator can reach etcd.

The tester of the fix found two more ways, on a frozen file system with real processes. Each gave a wrong exact answer, and neither has a test or a fix yet.

- The log is a file on the hung disk. The ledger logs while it holds its lock, in `save.go`, `stamp.go` and `invitation.go`, so it cannot show life. A build that logged after the unlock in `save.go` was spared.
- After SIGTERM a coordinator with a hung disk goes on running, but shows no life. If it is then written off and killed, its folder still has the seat.

**Tests.** `roster.TestACoordinatorWhoseDiskHangsIsNotWrittenOff`, `TestACallThatComesDuringAHungWriteIsAnswered` and `TestAHealthyDiskAnswersACallWithOneWrite` pass.
`TestACoordinatorThatComesBackWithAFullDiskHoldsUpAChange` is expected to fail.
