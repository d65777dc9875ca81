# Bug 1900: overlapping files counted twice after an outage

**How it showed.** While the shipper is stopped, the log is rotated, and a file that starts with its last lines and goes on takes a rotated name. Those lines counted twice beside the gap: 55 for 50. This was left of bug 475.

**Found by** a model that ran the tests of `bae4d86b` on today's follower.

**Cause.** A file that starts in the last minute of another was taken for slow requests, by its times alone.

**Fix.** A mark keeps a hash of its file's last line. After a gap, a file that starts before an earlier one's last second, and has that line, is read from after it.

**Test.** The case 1900 of `ship.TestAnOddHistoryCountsNothingTwiceAndHidesNoLoss`.

**Cost.** One hash of a line for each reading, which was not timed, and one optional field in the outbox. If an unseen rotation is followed by a slow request and then by the very line that ended the last file, the lines up to that are left to the gap. A first run is [bug 1902](1902-overlapping-files-at-a-first-run.md).
