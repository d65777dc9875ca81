# Reading the largest values again and again

A familiar question reads, at each branch, the 1,000 to 30,000 values above nearly the same threshold as last time, in id
order. There are dozens of such selections, and eight full-size branches may share one core. Scanning 5M rows of 32 bytes
takes 22 ms with nothing else in the loop, so a scan for each question is out.

Unless a table says otherwise, the numbers are from a virtual machine that others were using heavily.

## Lists that need no snapshot

Counters only rise. So the slots above a floor *now* include those above it at every earlier snapshot. One list, a **head**,
serves all snapshots, and an update touches it only when it lifts a value over the floor. A head holds 4 bytes an item: slots
in id order. Values are read from the rows when asked. A selection keeps up to four heads, and makes a shorter one from a
longer one without a scan or a sort.

The histogram and the total follow each update too. A snapshot's own are the live ones less what the undo log says has changed.

## The cost is the cache miss

We guessed 10 to 20 ns an item. The first version took 95.

| 5M rows, cold caches | ns an item |
| --- | --- |
| First version: one loop reads a row, checks its stamp and applies the window | 95 |
| The same with huge pages | 93 |
| A loop that only loads, 30,000 rows | 31 |
| The same in address order | 30 |
| The same with huge pages | 20 |
| **A loop that only loads, then loops that compute, with huge pages** (50,000 rows) | **26** (13 when warm) |

Two guesses were wrong. We thought that huge pages would cure it, and that reading in address order would. The processor
can wait for many rows at once only if the loop is short enough for many turns to be in flight. Huge pages helped only after that.

We did not copy ids and values into the heads. Reads would be sequential, but at 24 bytes an item, a hundred heads of 40,000
are 96 MB, and each update of a popular key would have to find itself in every head. It would save under a millisecond of a
600 ms question.

## The first time

The first question about a counter took 91 ms: one scan to count, and one to make the head. Now a large store asks itself
about each counter when it opens and every ten seconds under load, so the first real question takes 5 ms.

A new prefix cannot be foreseen. Keys are on disk in sorted files, with their slots in a separate run of blocks, so a prefix
is two binary searches in each file and a read of 4 bytes a key. It became a bitmap of slots, and is now [a class](019-first-reads-and-one-core.md#prefixes-one-byte-a-slot-for-all-of-them), which new keys keep current.

## Snapshots

Rows change in place. The first change to a row after the newest pin saves its old values in an undo log. A counter needs 50
bits, so the other 14 stamp the generation of its last change, and a reader looks in the undo log only if the stamp is later
than its own. Copying pages instead would not do: 90,000 updates in 30 s, spread over 39,000 pages, touch most of them.

A snapshot that outlives a million changed rows is dropped, and its reader told. We would rather lose a question than refuse
an update. A checkpoint's snapshot cannot be dropped, and at peak ingest its undo log took a branch to 419 MB; batches now wait
for a checkpoint that has fallen 262,144 rows behind.

## Other reads

At 5M keys: `Value` takes 0.4 µs, `Under` with 24 bits 0.6 µs, `Key` 21 µs from the page cache, and `Above(0)` streams all
5M in id order in 0.6 s. A store of 100,000 keys with 20 live selections takes 4.7 MB of memory and 9 MB of disk.
