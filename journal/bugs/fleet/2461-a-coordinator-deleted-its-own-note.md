# Bug 2461: a coordinator deleted its own note

**How it showed.** A coordinator's folder was copied to a new disk, and the former was left. In its first run there a branch was added, with none connected, and the disk was lost. It was stopped, and a backup was put at the same path. The answer was exact without that branch.

**Found by** a model testing the operator's tools.

**Cause.** The fix of [bug 2011](2011-a-rehearsals-note-stops-the-move-open.md) deletes, at a stop, each note that appeared during the run and whose store is gone. The coordinator's own was one.

**Fix.** It never deletes a note of its own store.

**Test.** `e2e.TestACoordinatorThatStopsWithNoDiskKeepsItsOwnNote`.

**Cost.** A rehearsal whose folder is deleted before it is stopped leaves its note, for the original's stop to delete.
