# Bug 8: a backup replaced the only good one

**How it showed.** After a disk was lost, the nightly `treetop backup` said "Saved", and the file then held an empty branch. A flipped bit did the same. A link was replaced, so the other disk got nothing.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** The branch checked its files, and then read them again to send them. The command only checked that the archive had an end.

**Fix.** The branch checks the very bytes that it sends, and ends with their checksum. The command reads the saved file back, block by block, and reads the old file too. It replaces that only if the new history leads through the old one's last batch. It follows links, and never replaces a file that is no backup.

A failed read of the old file's log at first made it seem to end there, so an empty backup could replace it. Now the command fails.

Folders from before format 5 have no names for their histories, so two such backups are compared by their batch numbers alone.

**Test.** `cmd/treetop/backup_replacement_test.go` in `cmd/treetop`, and `store/backup_disk_errors_test.go` and `store/backup_read_errors_test.go` in `store`.

**Cost.** The old and the new file are each read once more. After a lost disk that was not restored from this file, backups fail until a person moves it aside. That holds after a full replay too, since only the old file knows in which windows those batches were.
