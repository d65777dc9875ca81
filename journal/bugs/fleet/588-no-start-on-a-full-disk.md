# Bug 588: a lone coordinator did not start on a full disk

**How it showed.** A branch had had a loss accepted, and its mark had then grown and moved to a record of its own. The coordinator was killed, and its disk filled. Each start ended with "no space left on device".

**Found by** the tester of the core, in a random run and then on a full tmpfs.

**Cause.** A start drops the mark's old copy, and goes on if that write fails. But the store then writes at its next update, even one that only reads. `ResumeSeat` made such a read, and its error ended the start.

**Fix.** `ResumeSeat` loads the records, which never writes. The tester's case now starts, and gives the 503 of [bug 103](../scheduling/103-nowhere-to-write.md) until there is room.

**Test.** `roster.TestAFolderWithACopyThatStoodStillStartsOnAFullDisk`.

**Cost.** None.

**Tests that are gone.** Commit `88096316` took out `TestAFolderWithACopyThatStoodStillStartsOnAFullDisk`.
