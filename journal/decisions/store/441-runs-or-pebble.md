# The tail is in sorted runs of our own, not in Pebble

Pebble is already a dependency, and would have spared us merging and a format. Both were built and given the same work: `BenchmarkRivals` in `693dc43b`, removed in the next commit.

The work is ten moves of 1.4 million keys of 100 bytes with four counters, of which one in ten returns, and then first reads. Pebble had its best case: each move was ingested as two sorted tables of merge operands, with no log and no reads, and with zstd in blocks of 16 KB.
Each has its records by key and by id. Both gave the same sums. The figures are CPU time from one run each, on an overloaded machine, with the files in the kernel's cache.

| 12.7 million keys | Runs | Pebble |
| --- | --- | --- |
| all moves | 97 s | 332 s |
| written | 1,970 MB | 7,209 MB |
| on disk | 1,077 MB | 1,739 MB |
| a counter of all keys | 0.25 s | 7.1 s |
| a window with a fifth of them | 0.05 s | 7.0 s |
| a prefix with a fifth | 0.06 s | 1.5 s |
| 5,000 groups | 0.68 s | 6.9 s |
| a filter over all | 5.0 s | 7.0 s |
| 1,000 fingerprints | 16 ms | 207 ms |

At 100 million keys Pebble would need about 55 s for any first question, against a target of 5. A row store must decompress the keys to reach the values, where a run has a column for each counter and skips the runs that a window misses.
Its records by id must also repeat the key, to tell whether they have a prefix. A run has the rank.

Columns could be put into Pebble as large values, but they would then be these runs, with a second log, manifest and recovery beside ours. Our block files already have seals, fillers, backups and `verify`.

The filter's row has since changed: it searches 64 keys at a time, and 75% of what is left is zstd. Compression is kept, since the keys' random part alone would take 6.4 GB without it.

**Tests that are gone.** Commit `1e89b996` took out `BenchmarkRivals`.
