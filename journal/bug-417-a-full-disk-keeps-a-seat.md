# Bug 417: a coordinator that is stopped on a full disk keeps its seat if its folder is then copied (open)

**How it showed.** The only coordinator was stopped on a full disk, and started on a copy of its folder on a larger one. Its old seat stayed.
With two of five branches down an edit got 503, and without `--etcd` it gave only 503. No answer was wrong.

**Found by** the tester of the fix of [bug 395](bug-395-a-seat-that-no-longer-bound.md), with real processes. That fix caused it.

**Cause.** The full folder cannot record the end of its seat, and could resume it, so etcd must keep it. A copy may not end the original's seat, since the original may be in use.
By the code, the seat also stays if that folder is never started again, if the stop's write takes 15 s, or if a process that started on the full disk is killed.

**Why it is open.** No fix was tried. To end the seat at the stop is bug 395 again, and the copy cannot tell that the original is out of use. Room that is set aside in the folder for the stop's write might do.
Until then, make room before the stop, or run `treetop accept-roster --dead-coordinators`.

**Test.** `roster.TestAStopOnAFullDiskAndAMoveLeaveNoSeat`, expected to fail.
