# Bug 382: two short files that nobody had cut were doubted

**How it showed.** A counted file that was being copied back from an archive was doubted while it was half there, and answers said "partly counted" from then on.
And a short copy that an earlier build had finished as `.gz` was doubted once it had another inode.

**Found by** testing the check of [bug 33](033-edited-logs.md) for files that are cut after their rotation.

**Fix.** A plain file is not held to that check until it has been quiet for a minute. An earlier build's stretch is not held to it while it has a compressed file, since nothing says where that ends. A cursor gains `NotesEnds`.

**Tests.** `ship.TestAFileThatIsBeingCopiedBackRaisesNoDoubt` and `TestAShortCopyThatAnEarlierBuildFinishedMayBeMoved`.

**Cost.** A plain file that is cut is doubted a minute later. Files that were compressed before the upgrade are checked only as the earlier build checked them.

**Tests that are gone.** Commit `540b1430` took out all that this entry names.
