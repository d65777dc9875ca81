# A restore under a new outbox takes a person

**How it showed.** A new disk gets its shipper first, and its backup afterwards. The shipper stops. With `--from-end` it gives up the lines since the backup, though the logs still have them.

**The cause.** The backup's batches are those of the lost outbox, which alone knew what bytes they were made of. [Stopping](bug-31-new-outbox-then-restore.md) is what keeps them from counting twice.

**What would mend it.** Each batch could carry its cursor's head and offset, for the branch to keep with the producer, and so in its backups. A new outbox could then go on from there. That changes the branch's formats, and does nothing for the backups that exist, so it is not built.

**Test.** `TestABackupThatIsRestoredUnderANewOutboxNeedsNoPerson`, marked as open.

**The cost.** Restore before starting the shipper, and keep the outbox with the logs.
