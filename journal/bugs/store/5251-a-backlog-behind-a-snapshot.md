# Bug 5251: a backlog behind a snapshot took a branch to 560 MB

**Found by** a run of 24 branches on a real host. They took 15 minutes of updates at full speed, peaked at 390 to 560 MB, and fell to 380 some 20 s after the last.

**Cause.** A read leaves its snapshot pinned until the next read or the end of its lease, which in a large fleet may be a minute. The undo log kept up to 2.5 million rows in the heap for such a pin.
We infer that of the real host, which had no profile of that minute. `BenchmarkMemory/backlog` holds a question's snapshot on purpose, and shows peaks of the same size.

**A wrong guess.** We suspected upkeep's snapshots. But three branches on one core, whose coordinator reads them often, stayed under 402 MiB in three runs. Shedding upkeep's snapshots was written, and left out.

**Fix.** Once compacted, the heap keeps only the newest 131,072 entries, or those that a checkpoint is reading. The rest are [spilled](161-a-pin-after-two-million-keys.md), whoever has pinned them.
If the disk has no room, the old limit holds, so no snapshot is lost sooner. The index of a long log, 20 MB, is now freed when the log is short again, and not only when it is empty.

| Peak MB of 2.7 million updates, from 375 at rest | Skewed keys | Even keys | The processor's seconds |
| --- | --- | --- | --- |
| before | 479; 479 | 538; 538 | 9.9, 10.5; 10.1, 12.1 |
| spilling sooner, alone | 440 | 465 | 9.7, 9.9 |
| and growing by a third as much between spills | **438; 437** | **455; 468** | 9.4, 10.7; 9.9, 11.8 |

The builds ran side by side on a crowded machine, and took the same time within the noise. Keeping the map in place of the index after a spill was no better: 456 MB against 453.

**What is left.** In the run that we sampled, the process's own memory and code stayed at 422 MB. The rest was pages of spills that a reader had touched, which the system can take back.
Of the 50 MB above rest, the index takes 20, and the undo log and the logs of changes the remainder.

On the whole fleet, before this fix, the median peak was 460 MB and the worst 942. That branch rose by 300 MB within five seconds, on a quiet host after its backlog, and fell 30 s later. **That is not explained.**
A reader of the old snapshot that touched all its spills would look so. If that was it, the resident size can still rise as far, in pages that the system can take back. `RssAnon` and `RssFile` would tell.

**Test.** `store.TestAFloodBehindASnapshotStaysOutOfMemory`.

**Cost.** Under a pin that outlasts 393,216 saved rows, each further one is written to the disk: 48 bytes with four counters. That began at two million before.
