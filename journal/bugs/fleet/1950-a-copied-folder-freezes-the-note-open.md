# Bug 1950: a copied folder freezes the note (open)

**How it showed.** A coordinator's folder was copied to another disk, and the old one was left. A branch was added with none connected, and `fleet.db` went back. The answer was exact without it, though the note had survived.

**Found by** a model testing the later mends of headquarters.

**Cause.** A note belongs to its writer's store while that exists, so that a rehearsed restore cannot change it. A move by copying looks like a rehearsal, and nothing is logged.

**Fix.** None was tried. A coordinator that does not own the note could keep one of its own beside it, and heed both.

**Test.** `e2e.TestANoteFollowsAFolderThatWasCopiedElsewhere`, which is expected to fail.
