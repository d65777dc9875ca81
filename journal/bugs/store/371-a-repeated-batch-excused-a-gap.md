# Bug 371: after an accepted loss, a repeated batch hid a gap

**How it showed.** A loss is accepted, the producer uses the written-off numbers for new batches, and the disk goes back to before those. The producer repeats the disk's last batch, and then sends its next.
It got 409, but the branch was not behind. Unless a coordinator had seen the lost batches, exact answers lacked them.

**Found by** the tester of the core, who suspected it from reading. A test of the store confirmed it.

**Cause.** The fix of [bug 27](027-windows-over-a-loss.md) excuses a gap among the written-off numbers if the producer has called since the start. A repeated batch is a call, but any copy of the disk has that batch too.

**Fix.** Only an earlier gap, or a batch that this process has applied, excuses it.

**Test.** `store.TestARepeatedBatchExcusesNoGapUnderWrittenOffNumbers`.

**Cost.** A producer that repeats a batch, and then skips to the middle of an accepted loss, puts the branch behind again.
