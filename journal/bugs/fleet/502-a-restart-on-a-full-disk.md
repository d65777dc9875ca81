# Bug 502: a coordinator that was restarted on a full disk was written off while it ran

**How it showed.** A coordinator's disk filled, and it was restarted with `--etcd`. `accept-roster --dead-coordinators` was run for another, and a branch was added with no witness. That was confirmed.
The first coordinator then got room and was started without `--etcd`, and its exact answer left out the new branch.

**Found by** the tester of the fix of [bug 418](418-a-hung-disk-passes-for-death.md), with real processes, in 3 of 3 runs. That fix did not cause it.

**Cause.** A folder that takes no write still names the seat of the process before, and it is that seat which holds up changes for it. The new process showed life only for its own seat, so the command ended the other.

**Fix.** While its folder names an earlier seat, a process answers each call for that seat too (`lastSeat` in `roster/seat.go`). If that seat was written off, and a start without `--etcd` would still rely on it,
the process takes it back as it would its own. The edit in the case now gets 503. The first write that the folder takes ends the seat, as before.
A change that was confirmed before the seat was taken back is still bug 418.

The same tester saw that the watch on etcd could wait for a log that hangs, and so miss a call. It now logs in the background.

**Tests.** In `roster`, `TestACoordinatorThatWasRestartedOnAFullDiskIsNotWrittenOff`, `TestARestartOnAFullDiskTakesTheFoldersSeatBack`, `TestARestartOnAFullDiskTakesBackNoSeatThatWasLeft` and `TestALogThatHangsDoesNotStopTheWatch`.

**Cost.** A restart and a write-off no longer get round a full disk. It holds up changes that too few branches witness until it has room, or until its coordinator is stopped and written off. No format changes.

**Tests that are gone.** Commit `88096316` took out all that this entry names.
