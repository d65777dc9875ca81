# Windows: marks, clocks and forgetting

*A mark is now called a baseline. [14](014-time.md) and [15](015-retention.md) replace the rules for clocks, losses and ageing below, and [19](../store/019-first-reads-and-one-core.md) the form of the files.*

A window is a subtraction: the counters at its end, less the counters at its start. So a branch needs the counters as they
were on each of 48 hours and 35 midnights, in 2 GB of disk and 100 MB of memory.

## Marks on disk

A mark is made by the first batch of an hour, not by a timer. It stands for every instant since the batch before. A branch
that was off or idle over the hour needs nothing, and 2,400 idle branches wake for nothing.

| What a mark's file holds | For | Against |
| --- | --- | --- |
| Every counter | one file to read | 83 full copies would pass 2 GB as counters grow |
| The increase since the last mark; whole at midnight UTC (4692594) | least to write | reading one adds up as many as 24 files, and up to 23 expired marks must be kept for those that build on them |
| **The same, and every sixth whole** (dea8e1e) | at most 6 files | more disk for each day's marks, but fewer marks |

On 100,000 keys the second kept 104 marks; the third keeps 85. We measured only the third at full size.

A window's start is loaded into memory when first asked for, packed to the width of the largest of each 64 values, and shared
by all its prefixes. These are a cache of 72 MB, about four starts of `bytes_saved` at 17 MB each. After that a window is a selection like any other
([12](../store/012-largest-values.md)). More live windows than fit are still right, but each question then pays the first-time cost.

## The numbers

5M keys, 3,000 updates a second for 37 days, each hour's added up by key. At 24636db, on a 32-core virtual machine shared with
two other benchmarks: `go test ./internal/store -run '^$' -bench Windows -benchtime 1x -timeout 30m`.

| 10,000 largest | First time | A minute later |
| --- | --- | --- |
| No window | 2 ms | 0.25 ms |
| Since midnight UTC | 174 ms | 0.9 ms |
| Since a midnight at UTC−5 | 300 ms | 0.9 ms |
| Three hours | 405 ms | 1.1 ms |
| Yesterday at UTC+1 | 596 ms | 3.6 ms |
| 30 days | 201 ms | 1.3 ms |
| A new hour | 127 ms | 76 ms (its values had outgrown its head) |
| No window, after all these | under 1 ms | 0.6 ms |

The marks took 1,693 MB. Memory rose by 110 MB, over the target. We blamed the cache, then 80 MB, and cut it to 72: 109 MB.
The rest was the undo log of the new hour's checkpoint, because the benchmark sent a minute of updates while it ran. With the
checkpoint allowed to finish first, as it would in a real minute, windows add **75 MB** (on a busy machine). A replay at full
speed across the hour can still show the higher figure.

The first time is mostly decoding varints and unpacking bits. We tried a varint decoder without branches, and unpacking 64
values at a time. Over eight runs each on a busy machine the ranges overlapped (162 to 259 ms against 194 to 343), so we kept the plain code.

## Clocks

Marks cut the sequence of batches, so no clock can lose a batch or count it twice. It can only mislabel one.

- **A step back** leaves the hour where it was until the clock catches up.
- **A jump ten years forward, then corrected,** would by that rule hold every batch in one hour for ten years. So a clock that
  comes back into a gap of over 48 hours rewinds the labels, and the time between is recorded as a loss. Those windows are
  refused, not guessed. A clock that starts wrong, before the first batch, leaves no such gap; empty that folder.
- **A jump forward must not age the data.** Marks are dropped by count, and a key is forgotten only when the horizon is old
  both by the clock and in marks.
- **The turn of the hour** was a hole that we saw late. A batch stamped 10:59:59.999 may still be syncing when a question at
  11:00 reads the finished hour. Both that answer and one for the next hour would lack it. A pin now waits for that one sync, but
  for no more than 250 ms: a hung disk should not stop questions.

## Losses

A lost batch first arrived after its producer's last surviving batch, and arrives again during the replay. Windows that
overlap that span are refused for good. If the producer is unknown, as after an empty disk or lost anonymous batches, the span
reaches back to the beginning. That refuses some windows that are sound, but the branch cannot tell which.

With a retention every question is a window, so one loss would make the branch missing for the whole retention. A question
about all that is kept is therefore refused only while its start lies inside the loss. Otherwise a replayed batch is on the
same side of the start as it was at first.

## Forgetting

We expected this to be the hard part: a freed slot's old counters are in 85 files. The way out is not to reset them. A slot
that has not moved since the oldest mark has the same value in every mark that is left. Give it to a new key, let the counters
run on, and every subtraction is right for both keys. No mark is rewritten.

Three things follow. An open snapshot holds its horizon back. A folder that may have forgotten keys has no lifetime totals, so
it refuses to open without a retention. And an inherited count uses up some of the 2^50 limit, so a slot past 2^40 is not freed.
