# Bug 491: a backup with stand-ins replaced the one that could mend them

**How it showed.** A branch was restored while a log was archived elsewhere, so the shipper sent empty batches for its lines. The nightly backup replaced the file. With the log back, a second restore had those numbers taken, and the lines were never replayed.

**Found by** the tester of the operator's tools.

**Cause.** A backup could replace any that it went on from, and empty batches go on from it too.

**Fix.** `Archive.Lacks` also refuses if the new backup owes a reported loss (`NAME.lost-N`), or waits for `~reused`, and the old one does not. Both states need `accept-loss` anyway, and after that the backups go on.
A branch that only waits for a replay is backed up as before. The guide's remedy for a full branch now says to use another name, since a full branch's nightly backup must go on.

**Test.** `store.TestABackupWithStandInsReplacesNoneWithoutThem` and `TestAReportedLossAloneKeepsTheOlderBackup`.

**Cost.** Until the loss is accepted, such a branch can be backed up only under another name.
