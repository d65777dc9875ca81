# Logs that were masked, trimmed or cut

**How it showed.** A log whose addresses were masked counted again, and so did one trimmed to its last lines beside a copy. One that was cut, gained lines and was compressed was skipped.

**The cause.** A file is known by its first bytes. The first two seemed new, and the third seemed a short copy.

**The fix.** All three are now doubts, which wait for a person. A new file is doubted if its first lines have the times of a known file's first lines, or if it starts with lines, from more than one moment, that are in the file that was live before it. A short file passes for a copy only if the shipper saw rotation at work, or the whole is still there.

**Tests.** `ship/masked_addresses_test.go`, `coordinator/edited_logs_test.go` and `TestEditsThatMakeCountedLinesLookNew`.

**The cost.** After each rotation the shipper reads the last 64 MB of the old file again, or all of it if it is already compressed. An edit that changes the times too cannot be told from new traffic, and a cut with compression between two looks of a running shipper still passes for a copy.
