# Bug 550: Lines that are written to a deleted log can be lost unseen

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** `rm access.log; touch access.log`, or logrotate with `compress` and a `postrotate` that fails. nginx went on writing to the deleted file. After a quiet minute or a restart of the shipper, 500 requests were missing from exact answers.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** The shipper excused the file because it had it open, and later closed it without a word.

**Fix.** A file with lines stays open while the live file has none and no writer has closed it, so those requests count.
A shipper that restarts cannot open it again. But inotify reports a write to a deleted file to its folder, under its last name, even to a new watch (`ship/deleted.go`).
If there is such a report, and neither the folder nor any file of the log has changed, the lines went to a deleted file. The shipper warns, and the counters are partly counted at each moment when that happens.

**What is left.** There is no sign of lines that are written while the shipper is down, or for 2 s after it starts: nothing is left of them once the server closes the file.
Nor is there if something else changes in the folder or the log between the same two looks, or in the 2 s before, as when the server reopens its log while the shipper waits for its branch. Only the live file's folder is watched.
Any later write that the shipper does see is admitted, but for its own moment.

A tester found two more cases, with real programs.

- After a quiet minute, a failed delivery makes the shipper close the deleted file. That file then left the sum by which the shipper sees changes, so a write to it before the next look was excused.
  Now the shipper takes the file out of the last look's sum too, and the write is admitted (`TestWritesToADeletedLogWhileTheBranchIsDownAreAdmitted`, `TestClosingADeletedLogRaisesNoAlarm`).
- The log was renamed to a name that the shipper does not know, such as `access.log.old`, and the shipper restarts. It did not watch that name, so no write to it was ever admitted.
  The first fix watched the folder for writes to that inode. It missed a log that was empty when it was renamed or was moved to another folder, and `touch -m` raised its alarm.
  Now the outbox records where such a file is (`ship/moved.go`). The kernel tells the name of one that the shipper has open. One that was renamed while it was down is sought beside the live file, by its inode and its time of birth or first lines.
  Each look admits the whole lines that it has beyond its cursor, once, also if they came while the shipper was down. The record ends when the file is gone or listed, or has been quiet for a minute and the live file has lines.
  The lines are not counted, since the file may have become another shipper's log, and they would count twice.
  If the shipper may not read the file, it goes by the size, which needs no such right. Any byte beyond the cursor is then admitted, once.

A log that leaves the folder while the shipper is down cannot be found: only root may open a file by its inode, and a search of the disk has no bound. If it had lines, that look admits a loss, but no later one does.
Nor is there a sign if the shipper may not enter the folder where the file is now, or if the file is emptied or deleted before the next look. An empty log that is renamed while the shipper is down needs a time of birth.

The outbox could note that such a file is being kept for the server, and the shipper admit a loss when it has to close it. That alarm would be false whenever the server is stopped.

**Tests.** `ship.TestADeletedLogIsFollowedThroughAQuietMinute`, `TestWritesToADeletedLogAreAdmittedAfterARestart`, `TestOtherWritesInTheFolderRaiseNoAlarm` and `TestAWriteThatIsReportedLateRaisesNoAlarm`.
For a moved log, `TestEachWriteToAMovedLogIsAdmittedOnce`, `TestWritesToAnEmptyLogUnderAnUnknownNameAreAdmittedAfterARestart`, `TestWritesToALogThatWasRenamedWhileTheShipperWasDownAreAdmitted` and `TestAMovedLogThatLosesNothingRaisesNoAlarm`.
For an unreadable one, `TestWritesToAMovedLogThatTheShipperMayNotReadAreAdmitted` and `TestAnUnreadableMovedLogRaisesTheAlarmOnlyWhenItGrows`.
`TestWritesToADeletedLogWhileTheShipperIsDownAreAdmitted`, `TestWritesToADeletedLogJustBeforeTheServerReopensAreAdmitted`, `TestWritesToALogInAFolderThatTheShipperMayNotEnterAreAdmitted` and `TestWritesToAnEmptyLogThatLeftTheFolderWhileTheShipperWasDownAreAdmitted` are marked as open.

**Cost.** A second inotify instance for each shipper. If the server is stopped when rotation deletes its last file, that file's room is freed only when the server logs again, or when the branch refuses a batch.
The alarm is false if somebody empties a deleted file through `/proc`, or adds to the renamed one by hand. For an unreadable file, half a line raises it too. So does another unreadable file with its name and inode, if there are no times of birth. The outbox has a new field, `Moved`, which earlier builds ignore. While the last live file is nowhere to be found and no other has lines, each look costs an `lstat` or two for each file in the folder.

A tester also met the alarm for a log that was renamed to an unknown name, was written, and later got a known one. Its lines then count, but the mark stays. It was true when it was made, and the shipper cannot know that the file will come back.

**Tests that are gone.** Commit `540b1430` took out all that this entry names.
