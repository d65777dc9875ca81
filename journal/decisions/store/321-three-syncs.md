# A batch costs three syncs

The note beside the identity can end a repair only if it has every acknowledged batch, so it must be synced. A batch already cost four syncs: the entry, the witness, and the birthmark's file and folder.

| Option | Syncs | |
| --- | --- | --- |
| Sync the note as well | 5 | |
| One file for note and birthmark, renamed into place | 4 | needs room for each batch |
| Tell a copy by the note's ctime | 3 | needs a tolerance, and `chown` looks like a copy |
| **The note in place, in two places by turns, and a birthmark that is not synced** | 3 | |

Only the last was built. A birthmark never needed its syncs: after a power cut it is an older one or empty, and neither looks like a copy.

The committer saves the note, as a step of the write. So waiting batches share it, no coordinator sees what it lacks, and its failure is a failed write like any other.
The first draft saved it from the HTTP handler, which needed versions, a lock order, and a rule for a batch that had applied but could not be acknowledged.

`strace` over 500 batches counts 4.0 syncs for each at `bae4d86b`, and now 2.0 and one `O_DSYNC` write.
These are milliseconds for a batch of 20 keys, one at a time, 500 in each of three alternating runs. The ext4 disk was shared and the machine overloaded, so the runs differ as much as the builds.

| Producers | Median before | Median now | p99 before | p99 now |
| --- | --- | --- | --- | --- |
| 1 | 4.2, 4.7, 2.8 | 3.0, 2.2, 3.5 | 23, 18, 9 | 9, 8, 8 |
| 1,000 | 8.1, 7.2, 7.6 | 8.5, 6.9, 7.2 | 26, 20, 23 | 22, 19, 44 |

With 1,000 producers nothing is gained, since the note has a claim for each and is written whole.
