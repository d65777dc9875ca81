# Bug 551: A shipper that waited for its branch missed a deleted file (open)

**How it showed.** The branch was down, and the shipper ran. The log was rotated, and the next file was deleted with 500 requests in it. The exact answer lacked them.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** The shipper counts the files that take the live name, and looks for as many that have been written since. The file that was live at its last look had been written since too, and stood in for the deleted one.

**Fix.** That file is left out, as is a copy of it. It is known by its inode, or by its first lines unless those may be only a header.
A tester found that its compressed copy still passed for the deleted file if the wait began in its first batch, or if it was short and none of its lines counted.
So the first lines are now those of the newest cursor that was live, and a compressed file is also known by the time of the deleted one that the shipper has open, which logrotate keeps.

With `compress` and `shred`, the file that the shipper has open is wiped, which changes its lines and its time. But logrotate wipes it after it has made the copy, and before it compresses any later file. So a compressed file that was born by the time of the wiping is left out too.

**What is left.** That last case, on a file system without times of birth. The copy's other times do not serve: each renaming sets its time of change, and with `delaycompress` the next file is also last written before the wiping.

Knowing a copy by its time has a false alarm. With `shred` and `delaycompress`, logrotate makes the new live file in the tick in which it has wiped an old one. If that stays empty, and is compressed during the same wait, it passes for the wiped file's copy.
With real programs that showed in 7 runs of 10 before the rule about times of birth, and in 8 of 10 after. `TestAnEmptyLogWithTheTimeOfAShreddedOneRaisesNoAlarm` is marked as open.
A wiped file could go by the time of birth alone, but a file with no whole line passes for a wiped one, and its copy would hide a loss again. So the alarm stays.

A stopped shipper cannot tell that a live file which it never saw was deleted. That has a twin, and is a case of [bug 474](bug-474-a-file-deleted-out-of-turn.md).

**Tests.** `ship.TestAWholeFileThatIsDeletedWhileTheShipperWaitsIsAdmitted`, `TestAFileThatIsDeletedDuringTheFirstBatchOfTheOneBeforeIsAdmitted` and `TestAFileThatIsDeletedAfterOneWithNoRequestsIsAdmitted`. For `shred`, `TestShreddingWhileTheShipperWaitsRaisesNoAlarm` and `TestAFileThatIsDeletedAfterAShreddedOneIsAdmitted`, which is marked as open where there are no times of birth.

**Cost.** The alarm is false if the deleted file was empty, or if the live file is both rotated and replaced by an edit between two looks. So it is if the next file is compressed within the same tick of the clock as the wiping.

**Its last tester** found that the fix for `shred` widens the false alarm with `delaycompress`. With the branch down over five rotations and one log empty, it came in 11 runs of 15, and before in none. We kept the fix, since it ends a silent loss.
