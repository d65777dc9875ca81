# Bug 4353: lines that a collector dropped left no mark

**Found by** a model testing intake. The known issues had it as something that cannot be noticed.

**How it showed.** A collector gave up on a request, or was killed with lines in its memory. The offsets jumped, and the answer was exact.

**Cause.** Offsets were only hashed, to know repeats.

**Fix.** A line's offset and length give the next one's. The state keeps up to 256 runs of lines that follow one another (`receive/runs.go`). A run that starts neither at 0 nor at the end of another follows a hole. While one is open, the shipper has not caught up. It is a gap after 40 s in which the shipper took requests and no backlog came.

| Ordinary life | Why it is no hole |
| --- | --- |
| A rotation reuses the name and the offsets | A log may have many runs from 0. One range for each name could not tell the old file's last lines from the new one's |
| A file gets its new name in mid-run | A run may go on from another name's |
| Requests come out of order | Runs join at both ends |
| A collector starts at the log's end, or the shipper is upgraded | A log's first run awaits nothing |
| Blanks are trimmed, or bytes replaced | 16 bytes of slack, and one more for each that is not ASCII |
| Offsets are line numbers, or the text is only part of the line | Holes count only once two of the log's lines have fitted exactly |

**Still unnoticed.** A file's last lines, a whole file, or what precedes a log's first run: the same requests would come of a log that never had them. Records that the collector has parsed have no length.

**Tests.** `TestAHoleIsFoundJustWhenARequestIsDropped`, `TestWhichOffsetsShowAHole`, `TestARequestThatNeverComesIsAGap`.

The real Collector, with our example, was also killed 18 times around 6 rotations and 4 kills of the shipper. The answer was exact with all 30,668 requests, and the state had one run for each of the 7 files. Without the feature gate, 12 kills lost 446 of 13,606 lines, and those were a gap.

**Cost.** A collector that filters lines now causes gaps. Decoding a JSON record took 4.9 to 5.3 µs in requests of 10, against 4.1 to 4.5, and 3.8 to 5.0 µs in requests of 50,000, against 3.5 to 3.8 (three runs each, on a loaded machine). The state grows by about 130 bytes for each run.
