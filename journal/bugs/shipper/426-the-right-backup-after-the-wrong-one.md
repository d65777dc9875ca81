# Bug 426: the right backup after the wrong one stopped the shipper

**How it showed.** A backup that was too old was restored by mistake, and then the right one. The file with their bookmarks was gone. The shipper stopped, and did not replay the lines that it had.

**Found by** the tester of the fix of bug 412.

**Cause.** At the old backup the outbox forgot how many of other outboxes' batches it had allowed for. The right backup then seemed a stranger's.

**Fix.** It remembers both numbers, until it next goes on from a bookmark.

**Test.** `ship.TestTheRightBackupCanFollowOneThatWasTooOld`.

**Cost.** One more field in the outbox's header.

**Tests that are gone.** Commit `540b1430` took out `TestTheRightBackupCanFollowOneThatWasTooOld`.
