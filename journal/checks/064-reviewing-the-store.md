# Reviewing the store, and windows that do not fit

A second reader went through the changes of [18](../decisions/store/018-a-branch-at-full-size.md) and [19](../decisions/store/019-first-reads-and-one-core.md), looking for a lost update, a wrong value at a
snapshot, memory used after it was freed, and deadlocks. There was only [one of the last](#a-circular-wait). Real folders of formats 1 and 2, and one that went through both, were killed, upgraded and
killed again: all 204 windows asked of them were right, and the old releases refuse the result. One check had been loosened and is back: the memory benchmark no longer
asked its views after windows, nor required whole answers after a replay, and its hour had grown from 2 s to 5.

The figures are from `GOMAXPROCS=1 go test ./internal/store -run '^$' -bench Reads -benchtime 1x`, one run each, at a load of 25 to 50 on 32 threads.

| Wall ms: median, p99, worst | Before | Now |
| --- | --- | --- |
| a familiar read and a key, beside outlines and checkpoints | 9.0, 38, 96 | 0.5, 6.8, 17 |
| six familiar windows in turn | 66, 114, 130 | 0.5, 4.2, 5.3 |
| updates alone after those six, % of a core | 1.4 | 7.0 |

## A circular wait

Reading the code did not find it. The memory benchmark with a retention did: it stood in one phase for eight minutes, with 143 reads queued and half of all calls over a second.
Loads of windows take turns, and each waits for the room that open tables hold. But a table stayed in the queue after another had loaded its window, and so held that room
behind the very load that waited for it. Only the patience of 5 s broke the circle, and new reads came faster than that. Now only the first to need a window queues.
Warming also held one counter's window while it loaded the next, and so could wait for itself. The phase now takes 10 s, with 60 questions in place of 1,600 in both runs; the peak is 289 MB.

## Outlines

`ByDirectory` held the lock on the files from start to end. A checkpoint then waited for it, and every read of a key waited for the checkpoint. It did not yield the core either.
It now holds the lock for 256 slots at a time. Keys only move to new files, so it reads files until it has read all that there are, with a bit for each slot that it has met.
Copying every slot's home would have taken eight times the memory. A second lock would still have held up the checkpoint, and new prefixes behind it.

## Windows

A window's summary and heads take under a megabyte, and its increase 7 to 17. So a window that must make room now gives up only the increase.
It fetches what reads need from the baseline's file, and keeps that. The hard part is an update of an open window, whose new value depends on a number that is on disk.

| Option | Why not |
| --- | --- |
| Map the file | The store's lock would be held over page faults, and a page that is read again is not checked. |
| Fetch before each batch applies | Acknowledgements would wait for reads. |
| A bound for every 64 slots ([19](../decisions/store/019-first-reads-and-one-core.md#what-is-still-over)) | Histograms would be approximate. |
| **Defer the update, and catch up in the background and before each read** | Nearly every update reads a block: about 1.4% of a core for each such window. |

Only the last was built. To bound its cost, twelve are kept, an open one goes after 30 idle minutes, and so does one that a replay would leave 32,768 slots behind.
A view's first read after its window gave up the increase fetches a block for each name. A new prefix in that window loads the increase again.

## The turn of the hour

It is still over 100 ms, and the cause is plain work: two passes over 5M slots, with next to no waiting.

| ms, eight turns each | Loading the increase | Scan and report |
| --- | --- | --- |
| the last hour, from its file | 22 to 42 | 45 to 77 |
| the new hour, from the rows | 44 to 67 | 38 to 59 |
| the hour just ended, from both | 54 to 88 | 36 to 62 |

We had guessed that it waited for the checkpoint or for room, but wall time and CPU time agree. On four real branches, with 19's command and `hour,times=4`, the slowest took 70 to 120 ms;
the 330 did not recur. The familiar question about today took 77 ms there, since the new hours had pushed it out, and now takes 18 at worst.
Scanning straight from the baselines, with no increase in memory, would save one pass. It needs a floor without a sample, and is not built.

## The long runs

`-run WholeLives -lives 80 -days 365` passed: 106 branch-years, 554,499 windows right and none wrong. Of 177 planted bugs 176 were caught before the circular wait was mended.
The other broke a clause that had lost its purpose, and is gone. The 43 on memory and sparse windows were then run again, and all were caught.
