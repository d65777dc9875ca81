# Bug 1902: overlapping files at a first run (open)

**How it showed.** A shipper's first run finds a rotated file that starts with lines from inside another, as a person's cutting and joining can leave. The shared lines count twice, with no gap.

**Found by** a model that ran the tests of `bae4d86b` on today's follower.

**Cause.** At a first run only a file with another's first line is taken for a copy.

**Fix.** None. The rule of [bug 1900](1900-overlapping-files-after-an-outage.md) was tried here, and passed the test. But it is a guess: it dropped lines, with a gap, of an honest log that has a slow request and a repeated line at a rotation. To compare all the shared bytes was not built.

**Test.** `ship.TestOverlappingFilesCountOnceAtAFirstRun`, which is expected to fail. `TestASlowRequestAndARepeatedLineAreNoOverlapAtAFirstRun` has the honest log.
