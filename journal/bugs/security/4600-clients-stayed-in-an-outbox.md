# Bug 4600: clients stayed in an outbox past their retention

**Found by** a model testing the fix of [bug 4100](4100-clients-outlived-their-retention.md).

**How it showed.** An address stayed in an outbox:

- for up to a day too long, if its line had no time or was dated ahead;
- for the whole of the old retention, if `personal` was shortened or taken away while the shipper was stopped.

**Cause.** A batch with no past time was dated by its segment's last write, which moves on with every batch. And `ship --expire` went by the retention that the outbox had last heard.

**Fix.** A batch with personal counts is stamped with the time at which it was stored. The stamp is a skippable zstd frame, so the outbox's version stays. A segment for each hour would have needed no stamp, but would have been up to two hours late.

`ship --expire` asks the branch for the settings first. The outbox remembers the shipper's `--server` for that, and the timer's unit has the shipper's token. If no branch answers, or another does, it warns and goes by what it last heard.

**Test.** `TestClientsOfLinesWithNoPastTimeExpireWhileTheirSegmentGrows` and `TestAStoppedShippersOutboxHearsThatTheSettingIsGone`.

**Cost.** 16 bytes for each batch with personal counts, and one request an hour for an outbox that has any. A batch that is stored again, without the lines that a branch refused, is stored without its personal counts.
