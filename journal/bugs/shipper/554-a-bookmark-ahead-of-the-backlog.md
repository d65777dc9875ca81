# Bug 554: A bookmark was ahead of the files that waited to be read

**How it showed.** A backup was taken while the shipper read a backlog. The disk was lost, and the backup restored under a new outbox. That skipped a rotated file of 300,000 lines, though the guide said that it loses none. Answers said "partly counted", as they do after any such restore.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** The live file is read first. So the bookmark's time was after that of rotated files which had not been read.

**Fix.** While a rotated file has lines that are in no batch, the bookmark is a word that fits no files. A new outbox then stops and skips nothing, and the person can put the new disk's folder back, which has every line.
It is not empty, since a bookmark that does not fit also makes an outbox admit an older backup.

That stop is a case of [bug 111](111-restore-under-a-new-outbox.md). A bookmark of 128 bytes has no room for the place in each file.

**Tests.** `ship.TestABackupFromWithinABacklogSkipsNoFile` and `TestABatchThatIsSentAgainWithinABacklogNamesNoPlace`.

**Cost.** Such a backup needs a person if the outbox is lost too. So does one that is taken while a rotated file is in doubt, or in the moment between the two files of a rotation.

**Tests that are gone.** Commit `540b1430` took out all that this entry names.
