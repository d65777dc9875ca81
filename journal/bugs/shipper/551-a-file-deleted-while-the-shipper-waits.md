# Bug 551: A shipper that waited for its branch missed a deleted file

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** The branch was down, and the shipper ran. The log was rotated, and the next file was deleted with 500 requests in it. The exact answer lacked them.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** The shipper counts the files that take the live name, and looks for as many that have been written since. The file that was live at its last look had been written since too, and stood in for the deleted one.

**Fix.** That file is left out, as is a copy of it. It is known by its inode, or by its first lines unless those may be only a header.
A tester found that its compressed copy still passed for the deleted file if the wait began in its first batch, or if it was short and none of its lines counted.
So the first lines are now those of the newest cursor that was live, and a compressed file is also known by the time of the deleted one that the shipper has open, which logrotate keeps.

With `compress` and `shred`, the file that the shipper has open is wiped, which changes its lines and its time. But logrotate wipes it after it has made the copy, and before it compresses any later file. So a compressed file that was born by the time of the wiping is left out too.

Knowing a copy by the wiped file's time had a false alarm. With `shred` and `delaycompress`, logrotate makes the new live file in the tick in which it has wiped an old one. If that stayed empty, and was compressed during the same wait, it passed for the copy. A tester saw that in 11 runs of 15.
Now the copy of a file that was emptied just as it was deleted is the oldest compressed one that has been written since the last look saw that file, and holds no other file's stretch (`timeBeforeWiping`). That needs no time of birth.
To leave out at most one file for each deleted one would also have ended the alarm. But the rule about births can fit an older file too, and the true copy would then hide a loss.

An older rotated file also stood in for the deleted one, if the server wrote late lines to it and the shipper did not have it open, as after a restart. Now a file that begins like any known stretch is left out, and the shipper keeps open the plain rotated files that have no requests yet.
A tester found the same hole with no late lines: the wait began within 2 s of a rotation, so the file before the last live one was as new as the deleted one (`TestAFileThatWasRotatedJustBeforeAWaitHidesNoDeletedOne`).
At first the files that are kept open took in a compressed copy that had just been begun, whose shredding then raised the alarm. `TestRealLogrotate` found that in one of 12,960 combinations (`TestACompressedCopyThatHasJustBeenBegunIsNotKeptOpen`).

With no times of birth, two wiped files that had no requests at the last look picked the same copy, and the other copy hid a loss.
We tried giving each the next copy in turn. That found every loss, but raised a false alarm in ordinary rotation: once the first file's copy had aged out, each file took that of the next (`TestAWipedFileWhoseCopyHasAgedOutRaisesNoAlarm`, with `rotate 3` and `rotate 4`).
So the next copy is left out only if it too was last written before the first wiping. `delaycompress` wipes that file before it makes the new live one, so no arrival is that old.

**What is left.** With no times of birth, the second wiped file's copy still hides a loss if the server wrote to that file after its rotation.
The oldest compressed file is then from before the first wiping and the next from after it, just as when a copy has aged out and nothing is lost.

A stopped shipper cannot tell that a live file which it never saw was deleted. That has a twin, and is a case of [bug 474](474-a-file-deleted-out-of-turn.md).

**Tests.** `ship.TestAWholeFileThatIsDeletedWhileTheShipperWaitsIsAdmitted`, `TestAFileThatIsDeletedDuringTheFirstBatchOfTheOneBeforeIsAdmitted` and `TestAFileThatIsDeletedAfterOneWithNoRequestsIsAdmitted`. For `shred`, `TestShreddingWhileTheShipperWaitsRaisesNoAlarm`, `TestAFileThatIsDeletedAfterAShreddedOneIsAdmitted` and `TestAnEmptyLogWithTheTimeOfAShreddedOneRaisesNoAlarm`.
`TestLateLinesInAnOlderFileHideNoDeletedOne` is for late lines. `TestTwoWipedFilesWithNoTimesOfBirthHideNoDeletedOne` hides the times of birth from the shipper.
`TestAWipedFileWithLinesFromAfterItsRotationHidesNoDeletedOne` is marked as open.
With a build that reads no times of birth, we ran 648 combinations of `TestRealLogrotate` that rename, compress and shred. None raised this alarm. About one in 200 raised another, of [bug 110](110-false-alarm-of-missed-lines.md)'s kind, with this change and without it.

**Cost.** The alarm is false if the deleted file was empty, or if the live file is both rotated and replaced by an edit between two looks. So it is if the next file is compressed within the same tick of the clock as the wiping.
It is false too if a new file begins with all the first lines of any known stretch, which needs a log without times. The 16 newest rotated files that have no requests stay open, until a minute after they are deleted ([bug 607](607-every-empty-file-was-kept-open.md)).

**Tests that are gone.** Commit `540b1430` took out `TestACompressedCopyThatHasJustBeenBegunIsNotKeptOpen`, `TestAFileThatIsDeletedAfterAShreddedOneIsAdmitted`, `TestAFileThatIsDeletedAfterOneWithNoRequestsIsAdmitted`, `TestAFileThatIsDeletedDuringTheFirstBatchOfTheOneBeforeIsAdmitted`, `TestAFileThatWasRotatedJustBeforeAWaitHidesNoDeletedOne`, `TestAWholeFileThatIsDeletedWhileTheShipperWaitsIsAdmitted`, `TestAWipedFileWhoseCopyHasAgedOutRaisesNoAlarm`, `TestAWipedFileWithLinesFromAfterItsRotationHidesNoDeletedOne`, `TestAnEmptyLogWithTheTimeOfAShreddedOneRaisesNoAlarm`, `TestLateLinesInAnOlderFileHideNoDeletedOne`, `TestShreddingWhileTheShipperWaitsRaisesNoAlarm` and `TestTwoWipedFilesWithNoTimesOfBirthHideNoDeletedOne`.
