# Bug 1216: an old note passed for one with no flaws

**How it showed.** A folder of `4b159d91` was lost, and this release restored it beside its note. After `accept-loss`, a lost gap's window was exact (`old-note-passes-for-flawless`).

**Found by** a model testing the fix of [bug 1205](1205-flaws-died-with-the-disk.md).

**Cause.** A note with no flaws had the same bytes as one that could list none.

**Fix.** A note always has `flaws`. If batches are written off that a note without it claims, the loss has no beginning. Doing so only for logs was tried, and missed a producer whose first batch with times was lost.

**Test.** `TestAnOldNoteDoesNotPassForOneWithNoFlaws`.

**Cost, and what is left.** After such a write-off, all of the branch's earlier windows are incomplete. A replay costs nothing more. A mark of that release has the same fault, which is part of [bug 1208](1208-a-lost-machine-takes-its-evidence.md).
