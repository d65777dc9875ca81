# Bug 474: An unread rotated file that is deleted out of turn can leave no sign

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** The shipper was down over two rotations, and somebody freed room by deleting `access.log.1`. The exact answer lacked the top key.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** The shipper assumed that the oldest file goes first, and the last one that it had read was still there.

**Fix.** A shipper that was away admits a missing number below that of the last file that it read (`ship/numbers.go`). A number is also missing in the middle of a rotation, for as long as a `prerotate` script runs. So one of these must show that the rotation is over:

- The live file was made within a minute after the older files were moved up.
- The gap is between two files, and the older ones were moved a minute ago, or before the newer one was.
- The older files were moved a minute ago, and the live file has been emptied since, or its first line is dated since.

The last two came later, for `copytruncate`, `chmod`, a missing live file, and file systems without times of birth. A gap that was there at the last look no longer hides a new one, since it moves up with the last file that was read.
Numbers that are days of the month have gaps too. They are told by a lower number on an older file, unless some file was moved up after a newer one was written.
A tester found that at first one leftover file turned the alarm off, and that days which wrapped round raised it.
Another found that such days still did if a file was compressed or changed later, and that a leftover number 0 still hid a gap where the last file that was read was the oldest.
So an old file with number 0 no longer shows that the numbers are days or hours. The cure for the days hid a loss, and was undone ([bug 583](583-a-gap-above-a-free-first-number.md)).

Two more cases were closed later.

- A shipper that came back within a minute of the rotation took the gap for that of a rotation under way, and read on. It now notes the gap, and admits it if it is still there after that minute, or has moved up ([bug 609](609-a-gap-that-moved-up-was-forgotten.md)).
- A leftover with the deleted file's number hid the gap. That number now counts as missing if it is the only one with just such a file: one that has not moved since the last file that was read was written, and is compressed if that is not, or the other way round.

**Tried and undone.** An hour with no file after `.00` raises the alarm, since `.00` passes for a leftover. We took it for hour 0 if the last file that was read was written no more hours after it than its own number, plus one.
That ended the alarm. But a script that pads its counts, and has left a `.00` behind within those hours, has the same files, and its loss would go unseen. A false alarm is less bad.

**What is left.** Each of these has a twin that loses nothing. `TestADeletedFileCanLeaveNoTrace` plays both, and finds the same names, the same bytes, and the same times of birth, writing and change. An alarm would take the hit ratios from the twin.

| The deleted file | Its twin |
| --- | --- |
| has a date, and is a copy or is compressed | `notifempty` skipped a day |
| has a date, and the next file was born long after the one before it was renamed | `nocreate`, and a server that was stopped for a day |
| has the first number, and the older files were changed since | a `prerotate` script is running |
| is the first copy of `copytruncate`, and the live file's lines have no time that shows it | the same |
| was the live file, and came after the last look | `nocreate`, and a server that was stopped for a day |
| has the first number, and the files did not start at 0 or 1 at the last look | a higher `start` |

A leftover with the deleted file's number still hides the gap if it was changed since, if another number has only a leftover too, or if no file shows that the numbers move up. The files then look like days of the month, of which the newest is not yet compressed.

The folder's own time shows that something was deleted, but not what, and the next rotation replaces it.

**Tests.** `ship.TestANumberedFileThatIsDeletedOutOfTurnIsAdmittedIfUnread`, `TestAMissingNumberIsAdmittedHoweverTheLogIsRotated`, `TestALeftoverFileHidesNoOtherNumber`, `TestALeftoverZeroHidesNoNumberInAShortSeries`, `TestDaysThatWrapRoundRaiseNoAlarm`, `TestNumbersThatRotationLeavesOutRaiseNoAlarm` and `TestAGapThatLastsWithNoLossRaisesNoAlarm`. For the last two cases, `TestAFirstCopyThatIsDeletedJustBeforeTheShipperReturnsIsAdmitted`, `TestAGapThatRotationFillsRaisesNoAlarm` and `TestALeftoverFileHidesNotEvenItsOwnNumber`.
`TestTheOtherFilesThatAreDeletedOutOfTurnAreAdmitted`, `TestASkippedHourAfterMidnightRaisesNoAlarm`, `TestDaysThatWrapRoundAndChangeLaterRaiseNoAlarm` and `TestALeftoverHidesNotItsOwnNumberInAShortSeries` are marked as open.

**Cost.** The outbox has new fields, `Numbering`, `IdleAfterNumber` and `Gap`, which earlier builds ignore. The alarm is false if the deleted file was empty, or [a rotation was abandoned](486-an-abandoned-rotation.md), which now holds for `copytruncate` too.
So it is if the shipper comes back during a `prerotate` script that runs for over a minute, of a log that was empty and has since gained lines (`TestAStartDuringALongPrerotateScriptRaisesNoAlarm`, marked as bug 486). It is false once if logrotate's `start` is over 1, and the shipper was away for a renaming before it had noted any numbers.

A tester of bug 611 also saw a rotated file go unseen that was emptied in place before the shipper had ever looked at it. It then looks like one of a quiet day. That case has no test of its own.

**Tests that are gone.** Commit `540b1430` took out all that this entry names.
