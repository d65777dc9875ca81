# Bug 5100: a file that a collector read again was a gap

**Found by** a model testing an upgrade, in [bug 4553](4553-collector-mixed-two-files.md). [Bug 5300](5300-new-lines-were-passed-over-as-old.md) then added a proof, and took out the part for earlier releases.

**How it showed.** The Collector changed to the new example, and sent `access.log.1` again. With two days of 250,000 lines, some hundreds counted twice, and that time was a gap.

**Cause.** Only the last 393,216 records are remembered. An older one was noticed by a sample, one record in 512, which did not say which of its neighbours had come.

**Fix.** A known line shows which file its neighbours are from, and that file's run says which offsets have come (`receive/reread.go`). Known lines are the samples, the first and last of each run, and those next to lines that were just passed over. Lines past the run's end count, so reading a file again brings in what was dropped at its rotation.

The samples last for 134 million records, or half a day at 3,000 a second. A run that is older is trusted by its offsets and times alone, for lines that continue no other run. A wrong guess leaves a hole in the other file, which is a gap.

An earlier release noted no runs. There, the lines around a sample are taken to have come, up to the first remembered one or the time of the upgrade. If that release lost a few lines at the end of a long-forgotten file, they stay lost, as they were before.

It is still a gap if a line that would be a sample never came, or if a request with no known line counted before its neighbours came. That takes two of these three: small requests, disorder and an upgrade.

| Other option | Why not |
| --- | --- |
| Pass over any line within a run's offsets and times | Two files of one name, as in two folders, would lose lines unmarked. |
| Remember more sums | 16 bytes a line are 4 GB a day at 3,000 requests a second. |

**Test.** `TestAFileThatIsReadAgainCountsOnceOrIsAGap`, a model of orders, sizes and upgrades. The real Collector and Fluent Bit were exact after an upgrade from 0.3.0 with two files of 420,000 lines.

**Cost.** 0.07 µs for each record, once the outbox has forgotten any. Recent windows wait while a file is read again, and on an idle log for 40 s more.
