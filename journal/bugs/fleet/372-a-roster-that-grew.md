# Bug 372: a roster at the size limit was stored and could not be read

**How it showed.** A roster of exactly 4 MiB with no final newline was stored. The edit then failed with "the stored roster is damaged", and so did every later load of that store.

**Found by** the tester of the core, who suspected it from reading. A test of the ledger confirmed it.

**Cause.** The limit was held against the text that was given, and again, on reading, against the text that was stored. That one has a final newline.

**Fix.** An edit is refused with 413 if the text to be stored is over the limit. A stored roster may be twice as long, so a store that already has such a one opens again.

**Test.** `roster.TestARosterThatGrowsPastTheLimitIsNotStored`.

**Cost.** None.
