# Bug 474: An unread rotated file that is deleted out of turn can leave no sign (open)

**How it showed.** The shipper was down over two rotations, and somebody freed room by deleting `access.log.1`. The exact answer lacked the top key.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** The shipper assumed that the oldest file goes first, and the last one that it had read was still there.

**Fix.** A shipper that was away admits a missing number below that of the last file that it read (`ship/numbers.go`). A number is also missing in the middle of a rotation, for as long as a `prerotate` script runs. So the live file must have been made within a minute after the older files were moved up. And the numbers must have run from 0 or 1 without a gap at the last look.

**What is left.** With dates for names the files are the same as after a day with no lines, which logrotate skips. With `copytruncate`, or without times of birth, they are the same as in the middle of a rotation. An alarm in those cases would take the hit ratios from healthy shops. The loss also has no sign if the numbers already had a gap, or the older files were changed since the rotation, as by `chmod`.

**Tests.** `ship.TestANumberedFileThatIsDeletedOutOfTurnIsAdmittedIfUnread` and `TestNumbersThatRotationLeavesOutRaiseNoAlarm`. `TestADatedFileThatIsDeletedOutOfTurnIsAdmitted` is marked as open.

**Cost.** The outbox has a new field, `Numbering`, which earlier builds ignore. The alarm is false if the deleted file was empty, or [a rotation was abandoned](bug-486-an-abandoned-rotation.md). It is false once if logrotate's `start` is over 1, and the shipper was away for a rotation before it had noted any numbers.
