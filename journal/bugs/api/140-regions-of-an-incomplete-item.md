# An item's regions looked whole while a branch was missing

**How it showed.** `treetop item` and the console gave a region's total as a bare figure, although one of its branches had not answered.

**Found by** the readers of `368bc46`, who [suspected it](../../checks/258-the-suspicions.md).

**Cause.** The sums of the branches that answered were written as exact.

**Fix.** The answer does not have the labels of a missing branch, so every region has ≥ while any branch is missing. A single branch's figure stays exact.

**Test.** `TestAnItemsRegionsAreLowerBoundsWhileABranchIsMissing`, in `internal/display` and in `internal/console`.

**Cost.** A region that is whole has the mark too.
