# Bug 612: a stale note on a former machine undoes an accepted loss

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it shows.** A branch loses its data on machine A, is restored on B, and the loss is accepted. Later a backup of B is restored on A. The branch owes the written-off batches again, and loses the windows of its time on B. No answer is wrong.

**Found by** a tester of the note beside the identity, with real processes. That fix of [bug 20](020-an-old-disk-counted-too-soon.md) causes it.

**Cause.** A note is ignored if its generation is below the folder's, but a backup has no generation.

**Tried, and undone.** The manifest and the note named the run that began with the last acceptance, and a note from before that was ignored. The case passed.
But an earlier build drops that field. So after an upgrade and a restore a current note was ignored, and an exact answer lacked an acknowledged batch. A mend for that left another such case, and needing a person is the lesser harm.

**Test.** `branch.TestAStaleNoteUndoesNoAcceptedLossAfterARestore`, which is expected to fail.

**Meanwhile.** Delete the `.progress` file on a machine that a branch has left.
