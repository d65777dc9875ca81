# Bug 2303: a gap between compared windows takes bounds away (open)

**How it showed.** A branch told of a gap between the windows of a `compare`, and went down. A row of 2,000 became 1,000 to 2,536, and its `before` had no upper bound. No bound was false.

**Found by** a model testing the latest fixes.

**Cause.** Since [bug 2053](2053-two-more-ways-to-forget-a-gap.md), the record must vouch for both windows. It vouches only for all time from a window's start, and does not know where the gap lies.

**Fix.** None. We looked for something in the record that places the gap. Two stores were given the same batches, with a gap that starts in the earlier window at one and between the windows at the other.
Their recaps had the same edges, and their last flaws were the same. So any rule that bounds this case from the record brings back bug 2053. A standing has the times of only the newest gaps, and none of late lines.
A fix needs a new field in the recap and in the saved heads: how far back the flaws since some batch reach.

**Test.** `e2e.TestAGapBetweenTwoComparedWindowsLeavesBothBounded` is expected to fail.
