# Bug 1607: a mark from over 16,384 batches ago is not compared (open)

**How it shows.** A machine is reverted with its memory, and its producers with it. It meets only coordinators that lack its mark, and takes over 16,384 batches before one that has it returns. That tip then passes for an old one of its own.

**Found by** the model that fixed [bug 1208](1208-a-lost-machine-takes-its-evidence.md), as its limit.

**Why it is open.** That fix knows only the stretches that no coordinator saw. To tell this one apart takes a digest for every batch that was ever shown, which the manifest has no room for. To refuse would put a sound branch behind for any coordinator that had been away.

**Test.** `TestARevertIsNoticedThoughAnotherCoordinatorHasSeenTheBatchesSince`, marked as expected to fail.
