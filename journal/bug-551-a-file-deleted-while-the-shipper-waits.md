# Bug 551: A shipper that waited for its branch missed a deleted file

**How it showed.** The branch was down, and the shipper ran. The log was rotated, and the next file was deleted with 500 requests in it. The exact answer lacked them.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** The shipper counts the files that take the live name, and looks for as many that have been written since. The file that was live at its last look had been written since too, and stood in for the deleted one.

**Fix.** That file is left out, as is a copy of it. It is known by its inode, or by its first lines unless those may be only a header.

A stopped shipper cannot tell that a live file which it never saw was deleted. That has a twin, and is a case of [bug 474](bug-474-a-file-deleted-out-of-turn.md).

**Test.** `ship.TestAWholeFileThatIsDeletedWhileTheShipperWaitsIsAdmitted`.

**Cost.** The alarm is false if the deleted file was empty, or if the live file is both rotated and replaced by an edit between two looks.
