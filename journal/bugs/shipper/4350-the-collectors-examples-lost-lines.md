# Bug 4350: the examples for collectors lost lines

**Found by** a model testing intake, with the real OpenTelemetry Collector 0.165.0.

**How it showed.** Answers were exact, and lacked the last lines before a rotation, or those that the Collector had just read when it was killed. Two URLs in Latin-1 became one key.

**Causes.** The examples named only the live file. The Collector saves its place while lines are still in its memory. Its default encoding replaces bytes that are not UTF-8, and so did our decoders.

**Fix.** The examples for the Collector and Vector name the rotated file too, under a fixed name, so that a line read again after a rotation is still a repeat. The Collector's asks for `stanza.synchronousLogEmitter`, which no configuration file can set: without it a kill is a gap (bug 4353). It sends raw bytes, which the receiver now passes on. Go's protobuf decoder refuses such a string, so the walk that counts a body's messages relabels it as bytes.

**Not run.** Neither Fluent Bit nor Vector could be installed. Their changes follow Fluent Bit's source and Vector's reference. Fluent Bit deletes its place in a rotated file when it stops, so naming that file would have it read twice. Its example only waits longer on it, and a rotation while it is stopped still loses the old file's last lines. Vector replaces bytes that are not UTF-8, and nothing marks that: a visitor can send U+FFFD too.

**Test.** `TestBytesThatAreNotUTF8KeepTheirKey`. The real Collector was run by hand through rotations and kills, and is not built in CI.

**Cost.** One more check of each OTLP string for UTF-8.
