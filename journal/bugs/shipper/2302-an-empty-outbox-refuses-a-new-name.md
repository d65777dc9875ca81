# Bug 2302: an empty outbox refused a new name

**How it showed.** A shipper ran on an empty log under a wrong branch's name. Under the right one it exited, and said that its outbox had the first one's requests.

**Found by** a model testing the latest fixes.

**Cause.** Only a blank outbox took a new name, and it stops being blank once the log is opened.

**Fix.** An outbox that has only its first batch, which is empty, takes a new name if one more reading of the log finds no line and no gap. That reading commits nothing, so a refusal leaves a spool's lines in the spool.
At first any outbox that had had no line did so. That caused bugs [2466](2466-a-refused-visit-renamed-an-empty-outbox.md) and [2467](2467-a-renamed-outbox-claimed-a-loss.md).

**Test.** `ship.TestAnOutboxThatNeverHadALineServesAnyBranch` and `ship.TestAnEmptyOutboxKeepsItsNameIfTheLogHasGainedLines`.

**Cost, and what is left.** The reading is made only when the name differs. The shipper still stops if the cache has served requests since it last ran, since nothing says under which name.
So it does once the first branch has had a second batch, as after a gap or a restart of the shipper.
