# Bug 328: an upgrade applied a roster edit that was taken back

**How it showed.** Under `368bc46` a coordinator reads its file, A. The file is edited to B. B is stored over HTTP or by another coordinator, and later A is stored again. The upgrade's start applied B, which undid that last change.
A later build's folder did the same if `accept-roster` had emptied the history since.

**Found by** reasoning about the fix of [bug 325](325-an-old-file-passed-for-new.md), of which it is the remainder.

**Cause.** Such a folder holds only the hash of A, and the roster A at version 3. A fleet whose file was Z, Y and A, and is edited to B for the upgrade, has the same folder and the same file.

**Fix.** No rule can tell the two apart, so neither applies its file. A folder with no note of the version applies an edit only if the roster's history goes back to version 1 and lacks that text, or if the file's version line names the version in force.
Otherwise the start warns, and SIGHUP applies the file.

**Tests.** `roster.TestAnUpgradeDoesNotApplyAnEditThatWasTakenBack` and `coordinator.TestAnUpgradeWithoutHistoryLeavesAnEditedFileToSIGHUP`.
One case of `roster.TestAStartAppliesOnlyAnEditOfTheVersionInForce` was reversed: a file that is put back to an earlier text at the upgrade is not proved new either.

**Cost.** An edit of the file that is made together with the upgrade waits for SIGHUP, unless there is such proof. With [bug 340](../store/340-a-backup-and-a-stale-file.md), only the version line is proof in a folder of `368bc46` or `789d2df`. Later edits are not affected.

**Tests that are gone.** Commit `88096316` took out `TestAnUpgradeDoesNotApplyAnEditThatWasTakenBack`. Commit `02d567ec` took out `TestAnUpgradeWithoutHistoryLeavesAnEditedFileToSIGHUP`.
