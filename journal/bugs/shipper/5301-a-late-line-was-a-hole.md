# Bug 5301: a late line was taken for a hole

**Found by** a model testing the fix of bug 4702.

**How it showed.** A collector started at its log's end. A later request began with a long download, logged by its start. Nothing was dropped, but there was a lasting gap.

**Cause.** A line over 60 s older than the log's first run was taken for an earlier file's, though it continued that run. The rule for a join that is not exact also trusted one line's time.

**Fix.** Lines that continue a run are never an earlier file's. Both rules use the later of a request's first and last times.

**Test.** `TestALateLineIsNoHole`, with each line late in turn.

**What is left.** A late line that is alone in its request, and does not exactly continue a run, still looks like an earlier file's if it is older than that whole run. That is a gap, and never a wrong count.

**Cost.** None.
