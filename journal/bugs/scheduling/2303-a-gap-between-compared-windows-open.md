# Bug 2303: a gap between compared windows takes bounds away (open)

**How it showed.** A branch told of a gap between the windows of a `compare`, and went down. A row of 2,000 became 1,000 to 2,536, and its `before` had no upper bound. No bound was false.

**Found by** a model testing the latest fixes.

**Cause.** Since [bug 2053](2053-two-more-ways-to-forget-a-gap.md), the record must vouch for both windows. It vouches only for all time from a window's start, and does not know where the gap lies.

**Fix.** None was built. The record would have to keep the times of gaps.

**Test.** `e2e.TestAGapBetweenTwoComparedWindowsLeavesBothBounded` is expected to fail.
