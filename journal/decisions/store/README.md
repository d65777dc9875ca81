# A branch's store and its producers

| | Subject | Superseded |
| --- | --- | --- |
| [10](010-store.md) | Rows in memory against Pebble, both built and measured. | |
| [11](011-log.md) | A log that can tell a torn write from damage. | |
| [12](012-largest-values.md) | Reading the largest values again and again without a scan. | |
| [18](018-a-branch-at-full-size.md) | A branch at full size: one budget of memory, and the time of each kind of read. | its budget of memory, by [102](102-windows-without-memory.md) |
| [19](019-first-reads-and-one-core.md) | First reads of windows, hundreds of prefixes, and long work that yields its core. | its windows in memory, by [101](101-what-a-step-writes.md) and [102](102-windows-without-memory.md) |
| [74](074-a-new-prefix-and-a-slow-check.md) | A new prefix, and a slow check: two costs that showed only at full size. | |
| [101](101-what-a-step-writes.md) | What a step writes: increases, until they have cost as much as a whole copy. | |
| [102](102-windows-without-memory.md) | Windows read from their files, and tallies from a log of changes. What that costs a read. | |
| [103](103-filters-and-groups-at-a-branch.md) | Filters in one pass over a key, and one tree for all groups. | |
| [173](173-first-reads-again.md) | One pass for a filter and a depth, and why a million groups still take over a second. | |
| [104](104-intake-and-the-old-limit.md) | Why intake fell, and which savings of memory could go. | |
| [170](170-a-full-branch.md) | A flood of URLs goes to one key, and answers say so. The limit also bounds the disk. | |
| [171](171-starting-on-a-full-disk.md) | Starting on a full disk: serve the log's last entries, and acknowledge nothing until they have moved. | |
| [172](172-one-leader.md) | A benchmark of the store failed because a branch that had forgotten its base was allowed one leader. | |
| [330](330-lines-at-their-own-times.md) | A log's lines are placed at their own times, and what cannot be placed or was lost is marked. | |
| [320](320-repairs-by-evidence.md) | A repair ends only on evidence: a synced note, or each producer's word. | |
| [321](321-three-syncs.md) | A synced note, and yet one sync fewer for a batch. | |
| [322](322-retention-belongs-to-the-folder.md) | Only a person shortens a folder's retention. | |
| [440](440-a-tail-on-disk.md) | The long tail is on disk and adds to what memory has. A move changes no row. | |
| [441](441-runs-or-pebble.md) | Sorted runs of our own read a counter 29 times as fast as Pebble. | |
| [442](442-the-tail-at-full-size.md) | A branch with 100 million keys, under a limit of 600 MB. | |
| [450](450-searching-keys-as-they-lie.md) | First filters and depths: sampling front-coded blocks, shared passes, and why no directory number is kept. | |
| [451](451-what-intake-pays.md) | Intake: rows fetched ahead, and what the birthmarks cost. | |
| [670](670-sparse-counters.md) | Counters after the fourth are sparse, and errors are counted by default. | |
| [671](671-a-bulk-load.md) | A flood is slowed by degrees. A bulk load of 100 million keys. | |
| [672](672-outlines-and-sums.md) | Where a branch's CPU went: outlines, sums without a scan, and what is not won back. | |
| [770](770-familiar-reads-first.md) | Where the whole fleet's branches spent their time: codes in the log of changes, ranks of work, and touched slots. | |
| [772](772-a-bulk-load-again.md) | A bulk load again: the undo log, watches and smaller moves. | |
| [3121](3121-four-packages-under-the-store.md) | `rows`, `disk`, `manifest` and `backup`, and why small files keep their frames. | |
| [3552](3552-timed-backups.md) | A branch backs itself up | |
| [3520](3520-other-key-spaces.md) | Other key spaces | |
| [3813](3813-the-cost-of-the-spaces-and-a-ninth-counter.md) | The cost of the spaces, and a ninth counter | |
| [3730](3730-a-cold-dashboard.md) | A cold dashboard: wide directories are kept ready, and share a window's scan. | |
| [3731](3731-a-read-that-waited-for-the-disk.md) | A cached read that waited for another file's sync. | |
| [3730](3730-a-cold-dashboard.md) | A cold dashboard: wide directories are kept ready, and share a window's scan. | |
| [3731](3731-a-read-that-waited-for-the-disk.md) | A cached read that waited for another file's sync. | |
| [3813](3813-the-cost-of-the-spaces-and-a-ninth-counter.md) | The cost of the spaces, and a ninth counter | |
| [3900](3900-a-first-filter.md) | A first filter: rare bytes, and blocks and steps that need no search. | |
| [4107](4107-reads-wait-for-memory.md) | Reads wait for memory |  |
| [4950](4950-an-index-of-words.md) | An index of words for first filters |  |
| [5050](5050-both-counters-in-one-scan.md) | Both counters in one scan, and less garbage |  |
| [5000](5000-directories-kept-ready.md) | Directories kept ready |  |
