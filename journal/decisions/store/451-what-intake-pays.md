# What intake pays for

Intake had fallen by 10 to 20% since `713b698` and `368bc46`. `BenchmarkIntake` with two counters and a million keys, on an overloaded machine with a shared ext4 disk, two runs each:

| Updates a second; ns of CPU each | Batches of 5,000 | Batches of 500 |
| --- | --- | --- |
| `713b698` | 530,000, 588,000; 1,866, 1,695 | 207,000, 330,000; 3,214, 2,941 |
| `368bc46` | 486,000, 819,000; 1,574, 1,517 | 236,000, 275,000; 2,821, 2,968 |
| before this change | 663,000, 598,000; 1,343, 1,312 | 114,000, 124,000; 3,927, 4,076 |

So large batches were no dearer, and the loss is a cost for each batch. It is far more than 20% on this disk.

## For each update

Applying a batch missed the cache on each row and its home, since three syncs pass between planning and applying. That was a sixth of the CPU. Now 64 rows are fetched at once, and planning follows an id to its real cell first.
In the store alone, with four counters and 2 million keys, an update went from 1,310 to 1,500 ns to 1,070 to 1,240. `CheckKey` also reads eight bytes at a time, which both of those builds had.

## For each batch

The two birthmarks were 18% of the CPU, and more of the wait: ext4 writes a file's data at once when it is renamed over another, and the log's next sync waits for that. A small program did only a batch's writes, 1,000 times each way:

| | Median, ms |
| --- | --- |
| three syncs, and no birthmarks | 1.6 |
| **as it is** | 4.0 |
| the birthmarks made beside the note's sync, and renamed side by side | 3.9 |
| exchanged with `RENAME_EXCHANGE`, which writes no data | 2.6 |

The last would win most of it back. But the birthmark of a busy branch would then always be empty on the disk. Files restored from an unfrozen snapshot of that disk would no longer show as a copy, so we left it.
A birthmark that needs no data block, with its facts in its name or its inode, would have both. That is a new format, and was not tried.
