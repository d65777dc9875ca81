# An empty copy passed for no copy

**How it showed.** A [false alarm](110-false-alarm-of-missed-lines.md) in about one of 1,000 runs of `TestRealLogrotate` with `-seed 160054556901`, combination 6691.

**Found by** repeating that combination with the files and the cursors printed at each look.

**The cause.** `copytruncate` copied an empty log. Lines came, the shipper read them, and the truncation dropped them, which the shipper rightly admitted.
No file held that stretch, so the shipper took the log for one that is emptied with no copy. It raised the alarm again when it came back from a stop and found new lines.

**The fix.** An empty rotated file from the minute before the truncation counts as its copy (`mayBeEmptiedAgain`).

**Test.** `TestATruncationAfterAnEmptyCopyIsAdmittedOnce`.

**The cost.** If someone truncates a log by hand within a minute of such a file, and again while the shipper is stopped, only the first is admitted. The second is then a case of [bug 16](016-lines-lost-unseen.md), as after any `copytruncate`.

**Tests that are gone.** Commit `540b1430` took out `TestATruncationAfterAnEmptyCopyIsAdmittedOnce`.
