# Bug 2011: a rehearsal's note stops the move (open)

**How it showed.** A backup was tried on a new disk, with `accept-roster` or an edit, and deleted. The true folder was later copied there, and every question got 503.

**Found by** a model testing the fixes to headquarters.

**Cause.** The fix of [bug 1950](1950-a-copied-folder-freezes-the-note.md) names a copy's note by its path, so the note outlives the copy.

**Fix.** When a lone coordinator stops, it deletes each such note that appeared during its run, if that note's store is gone. That mends the case as it was found.

**Not chosen.** To write the note only once a branch has connected would bring back bug 1950's wrong answer until then.

**Test.** `e2e.TestARehearsalStopsNoLaterMoveToItsPath` and `TestARunOfTheFormerFolderKeepsTheNoteOfAMovedOne`. `TestARehearsalThatIsKeptUntilTheMoveDoesNotStopIt` is expected to fail.

**Cost, and what is left.** The note stays if the trial's folder is still there at that stop, or if the original was killed, was not running or has etcd. What is on disk then looks like a move whose store went back.
An original that is left running beside a true move deletes that one's note too, if it stops while the moved store is missing.
