# Bug 4700: doubted lines became exact when their feed was retired

**Found by** a model testing the fix of bug 4554.

**How it showed.** A received log's last field changed from `X-Forwarded-For` to the host, and 100 lines counted without their hosts. After `treetop retire-feed` the answer was `exact`, with those keys.

**Cause.** The doubts were only in the outbox's state. The branch had just the feed's wait, which ends when the feed is retired.

**Fix.** A waiting shipper reports the time of its oldest doubted line, and the branch saves that in its list of feeds until the feed catches up. Before the feed is retired, or when a new outbox of its name first catches up, the branch stores a gap from that time (`branch/feeddoubts.go`).

**Tests.** `TestDoubtedLinesAreAGapOnceTheirFeedHasGone`, `TestTheBranchIsToldOfDoubtedLines`.

**Cost.** A report has one more parameter, and a line of the list one more mark. Batches and questions do no more work.

**A second fix.** The report was sent apart from the batch, so a shipper that died between the two, and was then retired, left that batch unmarked. Now the outbox notes which batches have doubts or settle them, and none of those is sent until the branch has taken the report. That costs one call for each stretch of doubts. The test is `TestNoDoubtedBatchIsSentBeforeTheBranchKnowsOfItsDoubts`.
