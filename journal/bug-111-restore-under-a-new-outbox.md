# A restore under a new outbox takes a person

**How it showed.** A new disk gets its shipper first, and its backup afterwards. The shipper stops. With `--from-end` it gives up the lines since the backup, though the logs still have them.

**The cause.** The backup's batches are those of the lost outbox, which alone knew what bytes they were made of. [Stopping](bug-31-new-outbox-then-restore.md) is what keeps them from counting twice.

**What would mend it.** Each batch could carry its cursor's head and offset, for the branch to keep with the producer, and so in its backups. A new outbox could then go on from there. That changes the branch's formats, and does nothing for the backups that exist, so it is not built.

**Why the shipper cannot do it alone.** The branch tells only how many batches the old outbox sent, and a batch has any number of lines. So a backup with one line and a backup with two look the same, and any place that the shipper picks counts a line twice in one or loses it in the other. To skip to the end unasked would give up lines that the person could keep, by putting the new disk's folder back. The restored branch also waits for the lost outbox's producer, so it needs `accept-loss` in any case.

**Test.** `TestABackupThatIsRestoredUnderANewOutboxNeedsNoPerson`, marked as open.

**The cost.** Restore before starting the shipper, and keep the outbox with the logs.
