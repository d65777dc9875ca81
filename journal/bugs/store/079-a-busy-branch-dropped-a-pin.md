# Bug 79: a busy branch dropped a long question's snapshot

**How it showed.** A question with a long `wait` listed a healthy branch as `restarted` once that had taken about 400,000 updates.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** The undo log had a fixed limit, and saved a row again for every newer pin, even after that had closed.

**Fix.** At that limit the log is compacted to the entries that open pins need, so a long pin costs one entry for each row that has changed. It is dropped only beyond two entries for each slot, or 2,097,152 in all.

So a store of more keys than that can still lose a pin (bug 161). Holding every row twice would double its memory, and spilling the log to disk was not tried.

**Test.** `e2e.TestALongQuestionKeepsItsSnapshotAtABusyBranch`, and `store.TestALongPinOutlivesManyShortOnes`.

**Cost.** While such a pin is held, the undo log may have 2.5 million entries where it had 0.4 million. That is 120 MB with four counters, besides its index. Readers and updates wait while it is compacted.
