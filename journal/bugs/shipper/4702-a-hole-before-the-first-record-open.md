# Bug 4702: a hole just before a log's first record to arrive is not noticed

**Found by** a model testing the fix of bug 4353.

**How it shows.** A new outbox gets a file's third chunk, then its first. The second never comes, and the answer is `exact`. In the other order it is a gap.

**Cause.** A log's first run awaits nothing, since a collector may start at the end of its log. `Runs.With` does not change that when earlier lines come.

**Test.** `TestAHoleBeforeTheFirstRecordToArriveIsFound`, which is expected to fail.
