# Bug 2467: a renamed outbox made its new branch claim a loss

**How it showed.** Under a wrong name, a shipper on a quiet log sent the gap after an import as its batch 2. Under the right name it offered that batch again. The new branch took it for a sign of lost batches, and stayed `behind`.

**Found by** a model testing the fix of [bug 2302](2302-an-empty-outbox-refuses-a-new-name-open.md), which caused it.

**Cause.** The outbox took a new name if it had had no line, but kept the numbers that the first branch had acknowledged.

**Fix.** That fix is undone, so only a blank outbox takes a new name.

**Test.** `ship.TestAnOutboxThatHasSentASecondBatchKeepsItsName`.

**Cost.** Bug 2302 is open again.
