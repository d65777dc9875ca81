# Counting each log line once

## The problem

A branch applies each batch number once. That is not yet "each line once": the shipper must also make sure that a number
always means the same lines. If it crashes after sending batch 42 and then cuts a longer batch 42, the branch calls it
a duplicate and the extra lines are lost. And a branch restored from last night's backup wants a day of old numbers again.

## The options

| Design | What goes wrong, or what it costs |
| --- | --- |
| Save the offset after the acknowledgement | A crash in between loses or repeats lines, as above. Nothing can be replayed. |
| No state: batch n is the n-th run of so many lines | A quiet log holds lines back until the run is full, and the count is lost with the oldest file. |
| Spool every batch to disk before sending it | Correct, but a second copy of the log with a second retention to choose. |
| **Record which bytes a batch is made of, before sending it** | One synced write for each batch: 0.5 ms here. A day at one batch a second is 5.6 MB of ledger. |

Only the last was built; the others fail on paper or cost more for the same promise. It makes a crash and a restore one
case: read the bytes again, check their hash, send them under the same number. The ledger also keeps the format and
counters of each batch. Otherwise a replay after a change of log format would turn good lines into bad ones.

## Knowing a file again

*These rules counted some lines twice. [Entry 53](053-knowing-a-file.md) replaces them, and what this entry says of edited logs.*

Rotation moves a stretch of log to a new name (rename), a new inode (copytruncate) or a new encoding (gzip), and gives the
old name and inode to the next stretch. So a cursor holds its stretch's first 1,024 bytes and the 256 before its offset,
and the inode only breaks ties. Each stretch has its own cursor, because a server goes on writing to a renamed file after
the new one exists.

The seeded test plays rotations one system call at a time, between and within deliveries, with crashes on either side
of the branch's commit and restores to any earlier point. 2,000 histories passed (`go test ./internal/ship -seeds 2000`).
To see whether the rules earn their place and the tests can fail, we took each rule out and ran 200 histories:

| Without this rule | Histories that fail | Also caught by |
| --- | --- | --- |
| follow a stretch to another inode | 200 | |
| leave alone a copy of the live file that is still being made | 160 | |
| read the plain file while a compressed twin exists | 158 | |
| prefer the same inode | 136 | |
| believe a change in the folder only when a second look agrees | 0 | the test that races a real rotation against the shipper |
| after reading the live file, check that it is still the same stretch | 0 | **nothing, at first** |

The last row was a hole in the tests: no history wrote enough for two batches from one look at a file. A test now
truncates and refills the log between two batches, and fails without the rule.

One rule has no test, since it needs a real power cut. The shipper syncs the *log* before it writes the ledger. Caches do
not sync their logs, so the ledger could otherwise point past the end of what survived. The file would then look like a
new one and count again from its start.

## Parsing

The three text formats are regular expressions, run by the same code as `--pattern`. A line takes 3.5 µs (nginx), 2.1 µs
(Squid) or 6.1 µs (JSON) on a shared machine (`go test ./internal/ship -run '^$' -bench Parse`). At 3,000 lines a second
that is 1 to 2% of a core, so we wrote no parser by hand.

## Watching old files

Each poll looks at every rotated file again. We guessed that reading a first kilobyte is free. It is not when the
decompressor starts with a megabyte. CPU time of an idle shipper over 10 s, start included, beside 14 old logs of 2.3 MB:

| Old logs | Reading each head at each poll | Remembering the heads of compressed files |
| --- | --- | --- |
| gzip | 0.10 s | 0.06 s |
| zstd | 0.34 s | 0.11 s |
| bzip2 | 2.09 s | 0.25 s |

## Real logs

`TestRealNginx` runs nginx, an origin, logrotate, a branch and a coordinator. It kills the shipper and the branch, rolls the
branch's disk back, and holds the answers against what the cache's own clients saw. By hand we shipped a few lines
from a real Varnish 7.1 and Squid 5.7, and 10,000 lines of a public web server's log. Of those 9,999 counted and one was
reported as bad: it is cut off in the original. The top five agreed with `awk`. That log has no cache status, and
`treetop top` would just show no bytes saved, so the shipper says why.

That test failed once, on an overloaded machine, and the test was wrong. It deleted a log, rolled the branch back and expected a
loss to be reported. The shipper's log showed that it was still within the replay before, where it holds the files open, and
it replayed every batch from the deleted file. The test now stops the shipper before it deletes the file, and demands the same.

## Forgetting

At first the ledger dropped all trace of a file a day after it vanished. Then we wrote in the guide "put archived logs back",
and saw that they would count again as new. Now a file's batches go after a week, and its cursor stays for a thousand rotations.

## What cannot be done

- copytruncate itself drops the lines written between the copy and the truncation. Those that the shipper happened to read
  count, but cannot be replayed.
- A log that is edited in place looks like a new one, and counts again.
- Without timestamps, a truncated log that is refilled byte for byte between two polls looks as if nothing had happened.
