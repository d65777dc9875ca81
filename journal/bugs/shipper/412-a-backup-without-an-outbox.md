# A backup that lacked a whole outbox was not seen to be older

**How it showed.** A disk was lost twice, and then the oldest backup was restored. The lines of the second outbox were never counted, though the logs had them.

**Found by** a check of the fix to [bug 381](381-after-a-bookmark.md) on real nodes.

**The cause.** The shipper compared batch numbers only for the producers that the branch had.

**The fix.** It compares them for each producer that it has gone on from.

**Test.** `TestABackupThatLacksAWholeOutboxIsGoneOnFrom`.

**The cost.** None.

**Tests that are gone.** Commit `540b1430` took out `TestABackupThatLacksAWholeOutboxIsGoneOnFrom`.
