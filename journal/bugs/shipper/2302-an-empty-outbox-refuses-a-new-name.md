# Bug 2302: an empty outbox refused a new name

**How it showed.** A shipper ran on an empty log under a wrong branch's name. Under the right one it exited, and said that its outbox had the first one's requests.

**Found by** a model testing the latest fixes.

**Cause.** Only a blank outbox took a new name, and it stops being blank once the log is opened.

**Fix.** A new outbox records that it has had no line, until it commits one. Such an outbox takes a new name if one more reading of the log finds no line and no gap.
That reading commits nothing, so a refusal leaves a spool's lines in the spool. The time of the latest line could not stand for the record, since a log may have no times.

**Test.** `ship.TestAnOutboxThatNeverHadALineServesAnyBranch` and `ship.TestAnEmptyOutboxKeepsItsNameIfTheLogHasGainedLines`.

**Cost.** An optional field in the state, which the earlier release ignores. The reading is made only when the name differs. If the cache has served requests since the shipper last ran, it still stops, since nothing says under which name.
