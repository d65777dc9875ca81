# Bug 859: a start over a quota

**How it showed.** A branch whose user was over a disk quota did not start, though one on a full disk does.

**Found by** a model reading the store, as a lead. It was shown by a test, and not on real processes.

**Cause.** The start excused only ENOSPC.

**Fix.** It excuses EDQUOT too.

**Test.** `TestABranchStartsAndAnswersOverItsQuota`.

**Cost, and what is left.** None.
