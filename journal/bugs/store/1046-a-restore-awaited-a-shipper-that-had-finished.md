# Bug 1046: a restore awaited a shipper that had finished

**How it showed.** After one `ship --once`, a restore that lost nothing left every later window incomplete. The fix of 855 had caused it.

**Found by** a model trying to break the fixes.

**Cause.** With no feed ever, the store had no list of them, so the restore presumed one.

**Fix.** Such a shipper makes the store keep its list, though it be empty.

**Test.** `branch.TestAShipperThatStopsAtTheEndLeavesAListOfFeeds`.
