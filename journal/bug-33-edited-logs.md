# Logs that were masked, trimmed or cut

**How it showed.** A log whose addresses were masked counted again, and so did one trimmed to its last lines beside a copy. One that was cut, gained lines and was compressed was skipped.

**The cause.** A file is known by its first bytes. The first two seemed new, and the third seemed a short copy.

**The fix.** All three are now doubts, which wait for a person. A new file is doubted if its first lines have the times of a known file's first lines, or if it starts with lines, from more than one moment, that are in the file that was live before it. A short file passes for a copy only if the shipper saw rotation at work, or the whole is still there.

**Tests.** `ship/masked_addresses_test.go`, `coordinator/edited_logs_test.go` and `TestEditsThatMakeCountedLinesLookNew`.

**The cost.** After each rotation the shipper reads the last 64 MB of the old file again, or all of it if it is already compressed. An edit that changes the times too cannot be told from new traffic, and a cut with compression between two looks of a running shipper still passes for a copy.

**Holes found later.** The fix made false doubts. A shipper that read past the end of a copy and was then killed doubted the copy, if it had been empty at the look, if the stretch was new, or if the lines were read from the renamed file. Of logrotate's 12,960 combinations, 167 ended so with one seed. The shipper now notes each of these with the batch. A client could also cause a doubt with times in its URLs, in JSON or with a pattern, and with slow requests through Varnish, which logs when a request began. Times are now taken only from where the server writes them, and Varnish's format has the request's id. `ship/ordinary_life_test.go` and `ship/varnish_slow_requests_test.go` show these. Varnish's other formats are still open to the slow requests. That mend missed a time in a nested field of JSON, in one with an unusual name, or in quotes and brackets, so such a log counted twice when it was masked; and it took a header such as `http_date` for the server's time. Now any field will do whose name is not that of a client's text (`TestAMaskedLogIsNoticedWhereverItsTimeIs`, `TestATimeInAHeaderIsNotTheServers`).

**Still open**, in `TestEditsThatLeaveNoTraceAreNoticed`. Lines with other times are just what new traffic looks like. To doubt every short file whose making was not seen would stop a shipper each night where a script makes its copy in another folder. Checking the short file against the sums of the recorded batches would catch most cuts, though not one within the last batch.
