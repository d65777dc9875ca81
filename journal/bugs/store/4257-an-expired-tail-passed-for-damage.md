# Bug 4257: keys on disk that had all expired passed for damage

**Found by** a model testing a branch's store.

**How it showed.** Once a retention had let the last keys on disk go, `treetop backup` refused to replace its file, and `verify` reported lost keys.

**Cause.** A file with no blocks stands for one that could not be read. But the file of dead keys has a block for each run, and so had none.

**Fix.** `findFillers` passes over that kind. A damaged one is written again from memory, and never stood in for.

**Test.** `TestATailThatHasExpiredIsNoDamage`.

**Cost.** None.
