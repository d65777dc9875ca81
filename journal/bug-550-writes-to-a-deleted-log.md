# Bug 550: Lines that are written to a deleted log can be lost unseen (open)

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
  Now a write under any name counts, if the file has the inode and the first lines of the newest stretch that was live, and no listed file holds that (`TestWritesToALogUnderAnUnknownNameAreAdmittedAfterARestart`, `TestOtherWritesBesideALogUnderAnUnknownNameRaiseNoAlarm`).
  That has the same gaps as for a deleted file. It also misses a log that was empty when it was renamed, or was moved to another folder. An empty one has no stretch, and the new live file takes the place of its inode in the outbox.

The outbox could note that such a file is being kept for the server, and the shipper admit a loss when it has to close it. That alarm would be false whenever the server is stopped.

**Tests.** `ship.TestADeletedLogIsFollowedThroughAQuietMinute`, `TestWritesToADeletedLogAreAdmittedAfterARestart`, `TestOtherWritesInTheFolderRaiseNoAlarm` and `TestAWriteThatIsReportedLateRaisesNoAlarm`.
`TestWritesToADeletedLogWhileTheShipperIsDownAreAdmitted`, `TestWritesToADeletedLogJustBeforeTheServerReopensAreAdmitted` and `TestWritesToAnEmptyLogUnderAnUnknownNameAreAdmittedAfterARestart` are marked as open.

**Cost.** A second inotify instance for each shipper. If the server is stopped when rotation deletes its last file, that file's room is freed only when the server logs again, or when the branch refuses a batch.
The alarm is false if somebody empties a deleted file through `/proc`, or adds to the renamed one by hand. While the newest stretch is in no listed file, each reported write to another file in the folder costs an `lstat`.

**Its last tester** found two more false alarms, each after a restart of the shipper: a log that a person renames to an unknown name and later to a known one, and `touch -m` of such a file. The totals were right.
