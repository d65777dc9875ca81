# Bug 2010: an upgraded note had no digests

**How it showed.** [Bug 1952](1952-the-note-of-a-first-roster-is-dropped.md) still gave an exact answer without a branch, in a fleet that had been upgraded from `ad8d2e65`.

**Found by** a model testing the fixes to headquarters.

**Cause.** A note with the current stamp was never written again, so it got no digests. A note with none gives way to any store.

**Fix.** A first roster's note with no digests is written again at the start, if its stamp is the ledger's.

**Test.** `e2e.TestAnEarlierBuildsNoteOfAFirstRosterGetsItsDigests`.

**Cost.** One write. The new build must run once on the true folder, since the old note does not name its branches.
