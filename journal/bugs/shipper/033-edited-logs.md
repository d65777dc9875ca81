# Logs that were masked, trimmed or cut

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** A log whose addresses were masked counted again, and so did one trimmed to its last lines beside a copy. One that was cut, gained lines and was compressed was skipped.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**The cause.** A file is known by its first bytes. The first two seemed new, and the third seemed a short copy.

**The fix.** All three are now doubts, which wait for a person. A new file is doubted if its first lines have the times of a known file's first lines, or if it starts with lines, from more than one moment, that are in the file that was live before it. A short file passes for a copy only if the shipper saw rotation at work, or the whole is still there.

**Tests.** `ship/masked_addresses_test.go`, `test/e2e/shipper_log_edits_test.go` and `TestEditsThatMakeCountedLinesLookNew`.

**The cost.** After each rotation the shipper reads the last 64 MB of the old file again, or all of it if it is already compressed.

**Holes found later.** The fix made false doubts. A shipper that read past the end of a copy and was then killed doubted the copy, if it had been empty at the look, if the stretch was new, or if the lines were read from the renamed file. Of logrotate's 12,960 combinations, 167 ended so with one seed. The shipper now notes each of these with the batch. A client could also cause a doubt with times in its URLs, in JSON or with a pattern, and with slow requests through Varnish, which logs when a request began. Times are now taken only from where the server writes them, and Varnish's format has the request's id. `ship/ordinary_life_test.go` and `ship/varnish_slow_requests_test.go` show these. Varnish's other formats are still open to the slow requests. That mend missed a time in a nested field of JSON, in one with an unusual name, or in quotes and brackets, so such a log counted twice when it was masked; and it took a header such as `http_date` for the server's time. Now any field will do whose name is not that of a client's text (`TestAMaskedLogIsNoticedWhereverItsTimeIs`, `TestATimeInAHeaderIsNotTheServers`).

A client could still choose the time through a nested header, as Caddy logs them (`TestATimeAmongNestedHeadersIsNotTheServers`).

**Cut, added to and compressed.** A short file now passes for a copy only if it ends with counted bytes. The shipper compares it with the last 4 MB that it has read, which it keeps in memory, and with the sum of the last recorded batch that lies within it. If it did not see the copy being made, the file must end within those 4 MB. `TestAShortFileIsACopyOnlyIfItEndsWithCountedLines` shows it. That costs up to about 10 MB of memory. A script that makes its copy in another folder, and falls more than 4 MB behind, now causes a doubt.

**Rewritten times.** A new file is doubted if it comes as a known one goes, and starts with the same lines but for their times. Health checks also make one day like another, so it must also start at the old file's first moment or over two hours before its last, or be alike at the old file's end too (`TestALogInAnotherZoneIsNoNewTraffic`). At first it was enough to be older than the newest counted line. But the live file is read first, so that stopped a shipper that had missed a whole day, if each night began with health checks (`TestADayThatWasMissedIsNotAnOldDayWithOtherTimes`).

**Times and other fields, both rewritten.** A change of zone with masked addresses leaves each line's path, and the pauses between the lines. A new file is now doubted if it has those of a known stretch at its start and at the stretch's end (`ship/shifted.go`).
A monitor repeats them too, so two more things must hold. The shift is not one of whole days. And rotation cannot have made the new file, as [bug 380](380-a-monitor-looked-like-an-edit.md) has since made strict.
That also finds a retimed file of under a kilobyte, and a retimed copy beside its original. Tests: `TestALogWhoseTimesAndAddressesAreRewrittenIsNoticed`, `TestNarrowerEditsAreNoticed` and `TestEditsOfTimesAndAddressesAreNoticedAfterARestart`.
A file that a person puts back can now be doubted, if it starts with the same five or more paths as just one other, at another time of day.

**Cut after its rotation.** Rotation makes short copies only for a moment. Once that is over the cursor notes their sizes, and a sum of two bytes for each line of the last 256 KB. A later short file is doubted unless one of those, or a longer file, bears out its end
(`TestNarrowerEditsAreNoticed`, `TestARotatedFileThatIsCutEarlyAndGainsLinesIsDoubted`). That costs about 4 KB of outbox for each rotated file, and a doubt for a file that was only cut, further back than that.

We first kept a sum for every line of every batch. That passed the same test and needs no such moment, but at 3,000 lines a second it takes 520 MB of outbox a day, where there are 6 MB now. It could fill a branch's disk, so we took it out.

**Still open.**

- Two parts of `TestEditsOfTimesAndAddressesAreNoticedAfterARestart`. The times move so far that the file no longer covers its old hours, with two hours to spare, and the shipper was stopped or the log was rotated meanwhile. A monitor can write that file during an outage. These were doubted for a while, which was bug 380. Such a file also passes if other known files begin with the same requests.
- `TestALogThatIsMovedByADayAndMaskedIsNoticed`. Other fields are rewritten, and the times move by whole days, or not all alike. The file is then byte for byte what new visitors or a monitor could have written after a rotation. To doubt it would stop a shipper whose nights begin with health checks.
- `TestAFileThatIsCutAndGainsLinesWhileItIsRotatedIsNoticed`. The file is cut and gains lines before the shipper has seen its rotation end, the shipper is restarted in between, and the file ends within the batch in which it was cut. A copy that was made early can end there too. Only the sums that we took out tell the two apart.

**Tests that are gone.** Commit `540b1430` took out `TestADayThatWasMissedIsNotAnOldDayWithOtherTimes`, `TestAFileThatIsCutAndGainsLinesWhileItIsRotatedIsNoticed`, `TestALogInAnotherZoneIsNoNewTraffic`, `TestALogThatIsMovedByADayAndMaskedIsNoticed`, `TestALogWhoseTimesAndAddressesAreRewrittenIsNoticed`, `TestAMaskedLogIsNoticedWhereverItsTimeIs`, `TestARotatedFileThatIsCutEarlyAndGainsLinesIsDoubted`, `TestAShortFileIsACopyOnlyIfItEndsWithCountedLines`, `TestATimeAmongNestedHeadersIsNotTheServers`, `TestATimeInAHeaderIsNotTheServers`, `TestEditsOfTimesAndAddressesAreNoticedAfterARestart`, `TestEditsThatMakeCountedLinesLookNew`, `TestNarrowerEditsAreNoticed`, `ship/masked_addresses_test.go`, `ship/ordinary_life_test.go` and `ship/varnish_slow_requests_test.go`.
