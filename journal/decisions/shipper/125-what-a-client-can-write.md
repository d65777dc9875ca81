# What a web client can write in a log

## The problem

A review stopped the shipper in three ways, and lost lines in a fourth:

| What happened | Why |
| --- | --- |
| One long URL, asked for again and again, made each new file a doubt | A stretch was known by its last 512 bytes, and a client can choose all of those. |
| One byte above 127 at the start of a JSON log made it "not text" | We had assumed that clients have no say in the first 24 bytes. |
| A day with only a header made the next file a doubt | Twenty shared bytes counted as much as a kilobyte. |
| Lines after `--skip-file` were lost at the next rotation | Any file shorter than a cursor passed for a copy. |

The first two have one cause: we treated bytes of the log as the server's, when most of a line is the client's. Looking for more of that kind,
we found that a client could also make a file start like bzip2, xz or zstd, and could make two files' first kilobytes equal.
The last had a worse twin. A file that was cut short was a doubt only until the night's rotation, and then it passed for a copy with nobody told.

## The rules now

- **A head and a tail are whole lines.** A client cannot choose the time in its line, so it cannot make today's line equal to last week's.
- **Sharing less than a kilobyte never raises a doubt.** At worst a header is read twice. This replaced two special cases for headers.
- **A shorter file is a copy only if it can be one.** It is not if it is the original, or if the stretch has ever been contradicted.
- **The live file and a known stretch are always text.** Any other file is refused only if it has a control character too, which servers escape.

| Also considered | Why not |
| --- | --- |
| A hash for each of the first 16 lines | It bounds a cursor's size, but needs every ledger converted. Whole lines extend the old heads, which go on serving. |
| Check a short file against the batches' hashes | It sees nothing within the last batch, which after a backlog is a megabyte. |
| Count a doubtful live file anyway | The shipper would never stop, but an edit would double counts in answers that say *exact*. |

A cursor now holds a whole line, however long. A client that gets a line of 100 KB in first makes each write of the ledger that much larger for a day.

## Lines with no cache status

They used to count as misses. Now a line adds only to the counters that it has the fields for, and the branch records the rest as not counted.

| For a batch in which only some lines have a status | What goes wrong |
| --- | --- |
| Cut the batch at each change | In nginx's stock format the last field is a header. A client that sends `X-Forwarded-For: HIT` could force a batch for each line. |
| Leave the columns out | It drops bytes that were known to be saved. |
| **Send the values, and mark the counters as partial** | One more header in the branch's interface. |

A dash is the hard case. In our format it is a request that the cache had no part in, and one redirect must not cost a day's hit ratio. In nginx's stock format it is
a header that was not sent. The first is bare and the second is quoted, so that decides. A format that ends in a bare `$upstream_response_time` still has its dashes taken for misses,
but its other lines mark the counters as partial, so no ratio is given.

## The tests

The logrotate matrix gained a row (plain lines, hostile lines, a header in each file), which makes 12,960 combinations. Half of the seeded histories have hostile lines, and there are two fuzz targets.
The old shipper fails 12 of 20 sampled combinations, 18 of 40 histories, and 24 of the fuzz targets' 36 seed inputs.

| Run of the new shipper | Failures | Why |
| --- | --- | --- |
| seed 11 | 145 | False reports of vanished files. A compressed file with only a header was recorded against another stretch. |
| seed 11 | 33 | The same report, and **a wrong guess**: that a short head cannot differ at the cursor. It can, in a line that is half written. |
| seed 11 | 2 | The new row's accounting was wrong. Those files did vanish, with lines that logrotate dropped, and the test had looked for the key in the header. |
| seed 12 | 2 | One false report: a short live file was truncated between two reads of it. And a file with only a header passed for a copy of any stretch, which could have **hidden** a true report. |
| seeds 12 and 13 | 0 | |

No run had a wrong count. 1,000 histories passed, and so did 25 s of each fuzz target.

`TestThreeCachesGiveOneKey` was flaky because nginx serves an object before it stores it. With two workers, 38 of 3,000 objects that were asked for twice in a row were
fetched twice, and none with `proxy_cache_lock on`. The test's nginx now has that, and its checks are unchanged.

## What a client can still do

- If no rotated file is kept, it can send the same long request on both sides of a rotation within one second. That looks just like a trimmed log, and is a doubt.
- If the server escapes nothing, it can spoil the start of a rotated file that the shipper never saw live.
- It can ask for 20 million different URLs, which fills the branch. The shipper then waits, and loses nothing while the logs remain. [170](../store/170-a-full-branch.md) mends that.

Each is reported, and none is silent.

**Tests that are gone.** Commit `540b1430` took out `TestThreeCachesGiveOneKey`.
