# Bug 858: a loss passed for a rise

**How it showed.** If the earlier window had a loss that was written off, steady traffic was a certain rise. With a gap, the bounds among those that answered were too high.

**Found by** a model reading the proof, as a lead. It was shown by a test, and not on real processes.

**Cause.** What the earlier window lacks raises a difference, but only overflow was taken from the lower bounds.

**Fix.** If nothing bounds what an earlier window lacks, each lower bound is 0 and no row is certain. The rows keep their order, and their counts in both windows.

**Test.** `TestRisesAgreeWithBruteForce` now draws such windows.

**Cost, and what is left.** Two comparisons for each branch in a ranking by rise.
Such an answer has no finite upper bounds, and is not proven among the branches that answered. The outside checker demands both (P21, P22, P36), since it takes written-off batches to be no traffic. We tried to keep those figures: the brute-force test then finds bounds above the true rise. A true bound matters more.
