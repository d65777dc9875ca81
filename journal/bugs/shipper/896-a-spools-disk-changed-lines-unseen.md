# Bug 896: a spool's disk changed lines unseen

**How it showed.** `spool-changed-byte` gave an exact count for a request that was never made. `spool-zeroed-between-cuts` and `spool-zeroed-keeper-stopped` lost 46 lines with no gap.

**Found by** a model testing the known issues.

**Cause.** The keeper noted only the lines' framing, and zeros beyond its note always passed for a power cut ([840](../../decisions/shipper/840-damage-or-a-power-cut.md)).

**Fix.** The keeper notes a running CRC every 64 KiB, and the reader checks a stretch before it takes a line of it. 840 wanted a second file, in a folder that only root writes. But to delete a note of a running CRC joins two stretches, so 80 notes in the header's padding cover any backlog, and the format stays 1. The header also has the boot id, and zeros are excused only in what was written before this boot.

**Test.** `spool.TestNoChangeToAKeptLineIsSilent` and `TestZerosAreExcusedOnlyByABootAfterTheirLines`. They replace two tests that asserted the misses. The tests' power cuts now change the boot.

**Cost, and what is left.** A backlog is read twice. Three runs each, on a busy machine: `BenchmarkKeep` went from 4.5-5.5 ms to 5.6-5.8, and `BenchmarkReadAndFree` from 1.0-1.1 ms to 1.2-2.0. Lines that no keeper has seen have no checksum. A changed line in a stretch that also has new torn lines counts, beside their gap.
