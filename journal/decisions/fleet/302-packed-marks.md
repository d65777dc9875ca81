# 302: Marks are packed in a still and a moving part

**The problem.** Every fresh answer waits for its marks. With tips and epochs, 2,400 marks were 477 KB of gzipped JSON, and took 160 ms to save to `fleet.db` and 138 ms to etcd.
The benchmark had said 25 ms, because its marks had neither. The cost was encoding, and not the disk.

**The floor.** One synced write of a single mark took 2 ms on this disk, or through etcd. The fields that move are 53 bytes a branch, or 127 KB.

**Each step.** Medians in ms of `BenchmarkSaveMarks` at 2,400 branches. The machine had 32 cores and a load of 55 to 150, so they are rough.
With a rival, another coordinator has just saved its marks: the write fails, and those are read and merged first.

| | `fleet.db` | etcd | with a rival |
| --- | --- | --- | --- |
| JSON in gzip, merged with the store at each write | 160 | 138 | 229 |
| Packed, and the still record written only if it has changed | 22 | 26 | 63 |
| No allocation for each mark | 13 | 13 | 52 |
| Each mark packed as it changes; shards merged side by side | 7.6 | 9.4 | 31 |
| The same, run again at a load of 56 | 7.5 | 7.7 | 26 |

Packing at the save was bound by cache misses: each mark's maps had long left the processor's cache.

**Options that were not built.** A record for each coordinator would never conflict. But a dead coordinator's record would stand still, and its old epochs would bind again after an accepted loss.
That is how bug 515 arose from a mark's copy in the record that it had left. Such a copy is now deleted.

**What failed.** A large save takes several transactions, and at first could put a shard's two records in different ones. A kill between them left the shard unreadable. `TestASaveThatIsCutShortLeavesEveryMarkReadable` found it.
