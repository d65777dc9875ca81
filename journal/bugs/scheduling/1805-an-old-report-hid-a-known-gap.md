# Bug 1805: an old report hid a known gap

**How it showed.** A window was asked for. A shipper then reported a gap in it, and the branch went down. The same question had a `certain` row and an `unlisted_upper` of 3, though another key had had 503 requests. With `max_age` it was still exact.

**Found by** a model testing the core, with a real shipper.

**Cause.** The record gave up the window's edges, but the view's report stood in without them.

**Fix.** When a recap withdraws an edge, all of the branch's earlier reports count as forgotten, also after a restart, and no earlier answer is served again. If only a poll has told of a gap, nothing bounds the branch until it has been read. [Bug 1811](1811-reports-were-not-dated-against-flaws.md) has since refined both rules.

**What is left.** What a poll told was not saved, until [bug 2053](2053-two-more-ways-to-forget-a-gap.md). Polls do not tell of late lines.

**Test.** `e2e.TestNoEarlierReportHidesAGap`, in four forms.

**Cost.** A branch that goes missing soon after a gap has looser bounds in later windows, and none in those that ended before it. Each such event empties the cache of answers. Edges are compared only when a reply has a recap, about five times in a step, which we did not time.
