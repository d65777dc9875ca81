# Bug 1014: a hung disk stopped a branch's answers

**How it showed.** In the case `hung-disk-stops-answers`, the file system of a branch with a shipper was frozen. From the shipper's next report it answered nothing.

**Found by** a model testing a branch's store.

**Cause.** The feeds, the coordinators' stamp and the fleet's settings were each written under a lock that every reply takes.

**Fix.** None is written under that lock. A reply that has brought something to save waits for a second at most, and the write goes on without it. A stamp is still shown only once it is saved.

**Test.** `branch.TestFeedsAreListedWhileTheirFileHangs` and `branch.TestAHungWriteHoldsUpOnlyTheRepliesOfOneSecond`.

**Not changed.** A branch that is told of a loss, or that one is accepted, pins no snapshot until it has saved that.
