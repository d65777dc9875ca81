# Bug 1950: a copied folder freezes the note

**How it showed.** A coordinator's folder was copied to another disk, and the old one was left. A branch was added with none connected, and `fleet.db` went back. The answer was exact without it, though the note had survived.

**Found by** a model testing the later mends of headquarters.

**Cause.** A note belongs to its writer's store while that exists, so that a rehearsed restore cannot change it. A move by copying looks like a rehearsal, and nothing is logged.

**Fix.** A coordinator that may not write the note keeps one of its own beside it, named after its store's path. It heeds both, also once the old folder is gone.
The original heeds only the first, so a rehearsal still stops nobody. We did not have a new path heed every such note, since a rehearsal's would then stop a later move.

**Test.** `e2e.TestANoteFollowsAFolderThatWasCopiedElsewhere`.

**Cost.** A change reads one more small file. A second rehearsal at the same path needs `accept-roster` if the first had one.
