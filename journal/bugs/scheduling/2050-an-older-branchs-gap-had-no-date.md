# Bug 2050: an older branch's gap had no date

**How it showed.** A branch of `4b159d91` told of a gap, and went down. Its earlier report still bounded the gap's window, so a wrong row could be `certain`. That took a gap of which only a poll had told, or a second one.

**Found by** the model that fixed [bug 1811](1811-reports-were-not-dated-against-flaws.md), as its limit.

**Cause.** Reports are dated against the batch that told of the last gap. That release does not name it, and only counts the gaps that are not accepted.

**Fix.** The coordinator takes the latest batch that it can have been. In a read, that is the snapshot's last while any gap is counted. In a poll, it is so if the count or the listed gaps have changed. A record keeps that date after the gaps are accepted.

**Test.** `e2e.TestNoEarlierReportHidesAnUndatedGap`, whose relay takes the dates out of a branch's replies, and `fleet.TestAnUndatedGapIsDatedByTheReplyThatFirstCountsIt`.

**Cost.** While such a branch has a gap, each read after a new batch takes the bounds of its windows from before that gap, until they are read again.
