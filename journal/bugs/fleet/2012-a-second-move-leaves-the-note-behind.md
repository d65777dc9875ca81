# Bug 2012: a second move leaves the note behind

**How it showed.** A folder was copied from A to B, and A was left. B added a branch with none connected, and was lost. An older copy was started at C, and its answer was exact without that branch.

**Found by** a model testing the fixes to headquarters, as a lead. A model mending it wrote the test.

**Cause.** C heeds A's note and its own. Only [B's](1950-a-copied-folder-freezes-the-note.md) has the change.

**Tried.** A store with no note of its own heeded every note. A rehearsal that had edited its roster then stopped a later copy at any path with 503, which widens [bug 2011](2011-a-rehearsals-note-stops-the-move-open.md).
We did not try to have a store take the first note once a branch has connected. A rehearsal with a trial branch would then stop the true coordinator.

**Fix.** A store that the first note does not name heeds the notes of all copies. That is the try above, and we now pay its price: a 503 that `accept-roster` ends is safer than an exact answer without a branch.
The prototype asked whether the first note was free to take. That missed a first folder that is deleted after the second was lost, so we ask whom the note names.

**Test.** `e2e.TestANoteFollowsAFolderThroughASecondMove` and `TestANoteOfALostMoveOutlivesTheOriginalFolder`.

**Cost.** Bug 2011 is wider: a rehearsal that changed its store stops a later move to any path. Give a rehearsal its own `--note`.
