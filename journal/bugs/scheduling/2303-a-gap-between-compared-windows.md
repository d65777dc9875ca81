# Bug 2303: a gap between compared windows takes bounds away

**How it showed.** A branch told of a gap between the windows of a `compare`, and went down. A row of 2,000 became 1,000 to 2,536, and its `before` had no upper bound. No bound was false.

**Found by** a model testing the latest fixes.

**Cause.** Since [bug 2053](2053-two-more-ways-to-forget-a-gap.md), the record must vouch for both windows. It vouches only for all time from a window's start, and does not know where the gap lies.

**What was tried.** We looked for something in the record that places the gap. Two stores were given the same batches, with a gap that starts in the earlier window at one and between the windows at the other.
Their recaps had the same edges, and their last flaws were the same. So any rule that bounds this case from the record brings back bug 2053. A standing has the times of only the newest gaps, and none of late lines.

**Fix.** A recap has the times of the branch's gaps, as at most four periods of whole steps. The edges that only a gap keeps out are among its further edges ([4506](../time/4506-no-bounds-outside-utc.md)), which hold for any window that those periods do not touch. So every closed window before a gap is bounded too.
They are apart from the other edges, so that an earlier release which reads the saved heads takes none of them for sound.

**Test.** `e2e.TestAGapBetweenTwoComparedWindowsLeavesBothBounded` and `store.TestARecapVouchesForJustTheWindowsThatNoGapTouches`.

**Cost.** After a gap, a branch sends a full recap of up to 1 KB in each step for two hours, then each hour for two days, and then each day.

**What is left.** Late lines and losses still take away the bounds of all earlier windows.
