# Bug 416: a running coordinator whose disk was full was written off as dead

**How it showed.** Of three coordinators one was dead, and one had a full disk. `accept-roster --dead-coordinators` ended both seats, and a new branch was confirmed with no witness.
The second was then given room and started without `--etcd`. It answered exact without the new branch.

**Found by** the tester of the fix of [bug 395](395-a-seat-that-no-longer-bound.md), with real processes.

**Cause.** Since that fix, a coordinator that could not save wrote nothing to etcd, so it looked dead.

**Fix.** It notes the call that it has seen in its seat's `alive`, which spares the seat and confirms nothing (`roster/seat.go`). A disk that hangs is [bug 418](418-a-hung-disk-passes-for-death.md).

**Test.** `roster.TestACoordinatorWithAFullDiskIsWrittenOffOnlyWhenSilent`.

**Cost.** A seat has a new field, which earlier builds ignore. A coordinator with a full disk holds up changes until it has room, or is stopped and written off. It reads etcd each second meanwhile.

**Tests that are gone.** Commit `88096316` took out `TestACoordinatorWithAFullDiskIsWrittenOffOnlyWhenSilent`.
