# Bug 381: after a bookmark, lines could count twice or be left out

**How it showed.** A new outbox had gone on from the bookmark in a backup ([bug 111](111-restore-under-a-new-outbox.md)). **Found by** restoring backups in several orders on real nodes.

- Rotated files that were out of sight then, and came back, counted again. The outbox now keeps the bookmark's time, and doubts a new rotated file that starts by then.
- If an earlier build had made the outbox, a newer backup made the lines between the two count twice. The outbox still took any other producer for one that it had allowed for. Going on from a bookmark now ends that.
- An older backup lacked the lines between the two, though the logs had them. The shipper now goes on from that one's bookmark. If that does not fit the files, it replays its own batches as before, and admits the gap.

**Tests.** `ship.TestAFileThatWasOutOfSightAtTheBookmarkDoesNotCountAgain`, `TestAnOutboxOfAnEarlierBuildGoesOnFromEachBackup`, `TestAnOlderBackupIsGoneOnFromToo` and `TestAnOlderBackupWhoseFileIsGoneStopsNoShipper`.

**Cost.** Each such file needs `--skip-file` or `--count-file`, since only a person knows whether the old shipper read it. The outbox's header gains `OthersUntil`.

**Tests that are gone.** Commit `540b1430` took out all that this entry names.
