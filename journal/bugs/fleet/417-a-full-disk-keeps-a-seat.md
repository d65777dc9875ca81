# Bug 417: a coordinator that is stopped on a full disk keeps its seat if its folder is then copied

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** The only coordinator was stopped on a full disk, and started on a copy of its folder on a larger one. Its old seat stayed.
With two of five branches down an edit got 503, and without `--etcd` it gave only 503. No answer was wrong.

**Found by** the tester of the fix of [bug 395](395-a-seat-that-no-longer-bound.md), with real processes. That fix caused it.

**Cause.** The full folder cannot record the end of its seat, and could resume it, so etcd must keep it. A copy may not end the original's seat, since the original may be in use.
By the code, the seat also stays if that folder is never started again, if the stop's write takes 15 s, or if a process that started on the full disk is killed.

**Fix for the only coordinator.** A folder resumes its seat only if it is apart, and it is not apart if it has the end of every other seat.
A stop whose write fails now ends the seat in etcd in that case (`folderCannotResume` in `roster/seat.go`). The folder must have the end of each seat that the process knows, since a write that failed may have reached the disk.

**Cost.** None is known. A later start without `--etcd` does what it would after a stop with room. The copy must still be started with `--etcd` once, or it takes the original's seat for another coordinator's.

**Why the rest stays.** If the folder has the seat of another coordinator that has not left, it can resume its own. Its disk takes no write, so it has the same bytes as if its process had been killed while cut off from etcd.
That one must be able to answer with most branches ([bug 418](418-a-hung-disk-passes-for-death.md) says what failed when it could not), so the seat must go on binding. To end it at the stop is bug 395 again, and a copy cannot tell that the original is out of use.
Room that is set aside for the stop's write was not built. Whatever filled the disk can take that room as soon as it is freed, and it does nothing for a disk that fails.
Make room before the stop, or run `treetop accept-roster --dead-coordinators`.

**Tests.** `roster.TestAStopOnAFullDiskAndAMoveLeaveNoSeat` and `TestAStopOnAFullDiskKeepsASeatThatTheFolderMayResume` pass. `TestAStopOnAFullDiskBesideAnotherCoordinatorAndAMoveLeaveNoSeat` is expected to fail.

**Tests that are gone.** Commit `88096316` took out all that this entry names.
