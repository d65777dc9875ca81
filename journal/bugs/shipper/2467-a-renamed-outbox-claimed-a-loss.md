# Bug 2467: a renamed outbox made its new branch claim a loss

**How it showed.** Under a wrong name, a shipper on a quiet log sent the gap after an import as its batch 2. Under the right name it offered that batch again. The new branch took it for a sign of lost batches, and stayed `behind`.

**Found by** a model testing the fix of [bug 2302](2302-an-empty-outbox-refuses-a-new-name.md), which caused it.

**Cause.** The outbox took a new name if it had had no line, but kept the numbers that the first branch had acknowledged.

**Fix.** Only an outbox with just its first batch takes a new name. The state's record of having had no line is gone again.

**Test.** `ship.TestAnOutboxThatHasSentASecondBatchKeepsItsName`.

**Cost.** Such an outbox is refused, as before that fix, and must be moved away.
