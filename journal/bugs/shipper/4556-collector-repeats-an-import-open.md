# Bug 4556: a collector that sends an imported file leaves a gap

**Found by** a model testing the fix of bug 4350.

**How it shows.** `access.log.1` is imported, and the Collector's example then sends it too. No line counts twice, but that time is a gap. So are the newer lines that share a batch with imported ones: 290 of 3,000, and 2,240 before the fix of bug 4553.

**Cause.** Only a follower can compare a file with those that were imported. A receiver leaves out whole batches by their times.

**Why the example stays.** Without the rotated file, each rotation could lose lines with no mark. The example says to compress an imported file first. Every line then counts, and only the seconds between the two files are a gap, as in earlier releases.

**Left to try.** Know an imported file by the record at offset 0, and pass over its run up to the imported offset, as `receive/reread.go` does for a file that was sent before. Two caches' logs can begin with the same line, so the import's sum of the file's last bytes must be checked too, and that text may span requests.

**Test.** `TestASenderMayRepeatAnImportedFile`, which is expected to fail.
