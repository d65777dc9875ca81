# Rows in memory, or Pebble

A branch must hold 5M counters in 300 MB on a box that it shares, take updates for a twentieth of a core, and hand over its
largest values in milliseconds. We built the store both ways and ran one benchmark on each.

- **Rows in memory** (4692594, tuned in bf574ea). Each key has a slot. A row of 32 bytes holds its id and counters, outside
  Go's heap. Keys stay on disk in sorted files. A log and checkpoints make it durable.
- **Pebble as the store** (6b5459a; last present in 24636db, as `internal/store/pebble_test.go`). *Blind* merges increments into
  a row for each key, and scans to answer. *Indexed* also reads each row to keep one counter in an index by level. Both had a
  192 MB cache and 32 MB memtables. Neither has lookup by id, producers or windows, and both show batches before they are
  synced, so the figures flatter them.

## The numbers

5M keys of 80 bytes, 64 of them random hex; Zipf 0.9; popular keys scattered among the rest. One run each at 24636db, on a
32-core AMD EPYC virtual machine. The rows had it to themselves. The two Pebbles ran at once, beside a third benchmark.

    go test ./internal/store -run '^$' -bench 'Targets|Branch' -benchtime 1x -timeout 30m

| | Target | Rows | Pebble, blind | Pebble, indexed |
| --- | --- | --- | --- | --- |
| Resident, with questions and checkpoints | 300 MB | **267** | 1,060 | 821 |
| Disk, most in two rounds of peak ingest | 700 MB | **523, 516** | 672, 795 | 612, 615 |
| 3,000 updates/s in 10 batches | 5% of a core | **1.7%** | 6.0% | 9.9% |
| 3,000 single updates a second | sustained | yes | yes | yes |
| Acknowledgement p99 (a bare fsync's) | fsync + 10 ms | 3.3 (0.8) | 4.8 (4.5) | 7.6 (4.7) |
| Peak ingest, a second | 500,000 | **1,601,000** | 445,000 | 56,000 |
| Opening | 5 s | 0.84 | 0.43 | 0.92 |
| 50,000 largest, first time and again | 20 ms | **4.1, 1.6** | 3,750, 1,981 | 24, 12 |
| The same under a new prefix of 1M keys | 100 ms | **41, 2.5** | 377, 302 | 373, 267 |
| 64 snapshots for 30 s | 30 MB more | 8 | 10 | 17 |
| Loading new keys, a second | | 681,000 | 431,000 | 56,000 |

Pebble's memory is far above its cache. We did not chase that, and a patient hand could lower it. It would not change the
choice: Pebble can take updates fast or find large values fast, not both, since an index by value turns each blind write
into a read and up to three writes. And a prefix costs it a third of a second either way.

The same store inside a real `treetop branch`, over HTTP and with a coordinator:

| | |
| --- | --- |
| 3,000 updates/s in 10 batches, 32 live selections | 3.1% of a core, 262 MB |
| The same with four questions a second | 2.9%, 263 MB |
| 3,000 single-update requests a second | sustained; p99 2.0 ms, 97% of a core, 267 MB |
| Peak ingest | 1,368,000 a second, **388 MB** |
| Loading new keys | 682,000 a second, **316 MB** |
| From SIGKILL to ready, files in the page cache | 1.3 s |

So a replay at full speed passes 300 MB. The store alone reached 264 MB in the same test. We believe that the rest is the
undo log of a snapshot that the coordinator held, which is capped at a million rows; we did not confirm it. Single updates
are dear because a fast disk lets nearly each have a sync of its own.

## What the choice costs

About 5,000 lines of our own, with a file format ([docs/format.md](../../../docs/internals/format.md)) and a crash test to match
([11](011-log.md)). Memory grows with keys, about 40 bytes each, so there is a key limit (20M) where Pebble would only slow down.
When the index grows, acknowledgements wait while it is rebuilt; that is once for each 28% more keys. Opening reads 20 bytes a
key, so a cold, slow disk will add to the time above.

## Why slots, and not rows sorted by id

Sorted rows would give id order for nothing. But a row would move whenever a key arrived, and everything that we keep about
rows names them: the log, the lists of large values, prefix bitmaps, marks. With fixed slots each of those is a plain array.
Id order comes from the index instead, a linear-probing table in which an id's first cell rises with the id. A fingerprint is
then a short run of cells.

The rows are outside Go's heap because the collector lets garbage grow as large as what is live: 200 MB of rows would be a
400 MB process.

**Tests that are gone.** Commit `47babd44` took out `internal/store/pebble_test.go`.
