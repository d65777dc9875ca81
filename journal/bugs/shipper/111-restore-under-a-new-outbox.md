# A restore under a new outbox takes a person

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** A new disk gets its shipper first, and its backup afterwards. The shipper stops. With `--from-end` it gives up the lines since the backup, though the logs still have them.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**The cause.** The backup's batches are those of the lost outbox, which alone knew what bytes they were made of. [Stopping](031-new-outbox-then-restore.md) is what keeps them from counting twice.

**The fix.** Each batch now has a bookmark: the place in the newest stretch, and the latest time in any. The branch keeps that of each producer's last batch, and so its backups have it.
A shipper that finds another outbox's batches in the place of its own begins again from that bookmark, as a new producer (`ship/bookmark.go`). It counts the marked file from that place and later files from their start, and skips earlier ones.
It notes how many of the other's batches it has allowed for, so it begins again if a newer backup is restored, or the new disk's own folder is put back.

**Tests.** `TestABackupThatIsRestoredUnderANewOutboxNeedsNoPerson`, `TestARealBackupSaysWhereInTheLogItEnds` and `ship/bookmark_test.go`.

**The cost.** About 130 bytes more in the branch's log for each of a shipper's batches. Answers admit a gap, since a skipped file may have had lines that were not counted.
The restored branch still waits for `accept-loss`, as it does after any restore. The shipper still stops if the marked file is gone, or if the times do not say on which side of the bookmark another file is.

**Still open** for a backup of an earlier build, in the second part of that first test. Such a backup has no bookmark. `TestABackupWithNoBookmarkDoesNotSayWhereItEnds` makes two histories with the same batches and the same log, of which one has counted the log's first line and the other has not.
Any place that the shipper picks counts that line twice in one, or loses it in the other. To skip to the end unasked would give up lines that the person could keep, by putting the new disk's folder back.

It is also open for a new outbox that first starts after the restore (`TestANewOutboxThatStartsAfterTheRestoreNeedsNoPerson`). That one may be of another log, or its old folder may only be out of reach, so it stops as it always has. Two fixes were tried.

- Every new outbox took up a bookmark that fits. That test passed, and `TestAnOutboxThatWasOutOfReachGoesOnByItself` failed: one start on an empty folder, as before a disk is mounted, shut the real outbox out.
- It did so only while a restored branch still waited for the old producer. That was undone, since it caused [bug 481](481-a-new-outbox-beside-a-live-one.md), which is worse than a stop.

The new outbox and the branch have the same bytes whether the old one is lost or out of reach. If the marked file is gone, nothing shows whether the old outbox had read to its end.

It is open too for a backup that was taken while the shipper read [a backlog](554-a-bookmark-ahead-of-the-backlog.md), or in the middle of a replay (`TestABackupFromWithinABacklogOrAReplayNeedsNoPerson`).
Only the newest batch has a bookmark. The outbox does not keep what the cursors were at earlier ones, and a bookmark that was too far on would skip lines.

[Bug 381](381-after-a-bookmark.md) has three holes in the fix.

**Tests that are gone.** Commit `540b1430` took out `TestABackupFromWithinABacklogOrAReplayNeedsNoPerson`, `TestABackupThatIsRestoredUnderANewOutboxNeedsNoPerson`, `TestABackupWithNoBookmarkDoesNotSayWhereItEnds`, `TestANewOutboxThatStartsAfterTheRestoreNeedsNoPerson`, `TestAnOutboxThatWasOutOfReachGoesOnByItself` and `ship/bookmark_test.go`.
