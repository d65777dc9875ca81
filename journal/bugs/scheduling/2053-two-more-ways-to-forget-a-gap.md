# Bug 2053: two more ways to forget a gap

**Found by** a model testing the core, on real processes. In both, a branch told of a gap and went down, and its old report then bounded a window that was known to lack lines.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With the gap in the earlier window of a `compare`, `before` was 20 to 20. | A report was dated against flaws only in its own window. | The record must vouch for both. | `e2e.TestNoEarlierReportHidesAGapInTheWindowThatItComparesWith` |
| Only a poll had told of the gap. After the coordinator's restart, a row was `certain`. | What a poll told was only in memory. | The saved head has that batch as its last flaw. A flaw after the head takes all bounds away. | A form of `e2e.TestNoEarlierReportHidesAGap` |

**Cost.** In the first case the later window has only the record's looser bounds. A new gap makes the heads due, so they are synced before the next answer, with the next periodic save, or at a stop. A kill before any of those is as if the poll had not come. The format is the same.
