# Bug 1902: overlapping files at a first run

**How it showed.** A shipper's first run finds a rotated file that starts with lines from inside another, as a person's cutting and joining can leave. The shared lines counted twice, with no gap.

**Found by** a model that ran the tests of `bae4d86b` on today's follower.

**Cause.** At a first run only a file with another's first line was taken for a copy.

**Fix.** If a file starts within another's times, its first line is looked for there, and the bytes that follow are compared. They are passed over, with a gap, if they span more than two seconds. So are three lines or more that start with a unique one and last until either file ends. Honest traffic can leave any shorter run.

The rule of [bug 1900](1900-overlapping-files-after-an-outage.md) was tried first, and passed the test. But it is a guess: it dropped lines, with a gap, of an honest log that has a slow request and a repeated line at a rotation.

**Test.** `ship.TestOverlappingFilesCountOnceAtAFirstRun` and `TestAPieceOfAnotherFileCountsOnceAtAFirstRun`. `TestASlowRequestAndARepeatedLineAreNoOverlapAtAFirstRun` and `TestALoadTestAcrossARotationIsNoCopy` have honest logs.

**Cost.** A first run reads a file again, without parsing it, if the next starts before its last second, as Varnish's often do. That was not timed.
