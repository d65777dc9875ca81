# A snapshot was held against another disk's coverage

**How it showed.** A branch's disk, whose batches left out `misses`, was replaced. An answer that still named a snapshot of the old disk gave a hit ratio of 1, and no `partly_counted`.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** The coordinator looked up the branch's newest coverage after the answer was made. Batch numbers start again on a new disk, so that coverage could describe other batches. Comparing epochs caught only some cases: a new disk with no gap still passed for proof that the old one had none.

**Fix.** The coverage that comes with a snapshot is now part of its `proof.Source`. It stays with every report, listing, saved view and kept answer that is made of that snapshot, and an answer uses no other. The rules that guessed across epochs are gone.

**Test.** `TestASnapshotIsNotHeldAgainstTheCoverageOfAnotherDisk`, in `internal/coordinator`. `TestAReplayDoesNotMakeAnEarlierSnapshotWhole` now demands the true answer, "never counted", where it took "not known".

**Cost.** A pointer in each report and a small record for each snapshot, in memory and in saved views. Views that an earlier build saved still load, but have no coverage: a branch that is bounded by one is `unknown` in `partly_counted` until it answers again.
