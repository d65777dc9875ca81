# Have I seen these bytes?

*[Entry 125](125-what-a-client-can-write.md) changes the head and the tail to whole lines, and the test for text.*

## The problem

The [first shipper](055-each-line-once.md) paired each cursor with exactly one file, and took any file left over for new. So every
way in which one stretch of log can be in two files at once needed a case of its own. It had two, and a review found three more,
each of which counted lines twice:

- cronolog's live name is a link to a dated file.
- A copy in progress was recognised only if its name sorted last, and only if it was not compressed.
- A writer that does not append leaves a hole after `copytruncate`. Every file then starts with a kilobyte of zeros, and the pairing went wrong.

The mistake was the one-to-one pairing, and that the default for a file which fitted nothing was "count it".

## The options

| Design | What goes wrong |
| --- | --- |
| Add the three cases | [The test that we then built](054-real-rotators.md) shows more: `copy` keeps any number of copies for good, and `shred` makes a file with a new start and old lines. |
| Follow inodes | A copy and a compressed file have new ones, and a truncated file keeps its own. |
| Remember a hash of every line | Right for any edit, but 8 bytes for each of 3,000 lines a second is 2 GB a day, and two equal lines in one second are two requests. |
| Skip lines older than the newest timestamp counted | Logs are not in order, clocks step, and a pattern need have no time. |
| **A file is the stretch that it begins like; one cursor serves any number of files** | Logs whose files begin alike need a tie-break. |

Only the last was built; the others fail on paper. "Begins" means the offset of the first byte that is not zero, and the kilobyte from
there. Names now only say where to look. The code that recognised copies and sorted files by age is gone. The second look at the folder no
longer protects the count: a file that a look misses is just read later.

## Where it cannot tell

Two checks guard the rule. A file that begins like a stretch must have the stretch's last 512 bytes at the cursor. And bytes that
seem new must not contain counted bytes of another stretch, which catches `tail -n 1000` and `cat a b`. A file that fails is a *doubt*.

We stop that file and not the process. Nobody is on site, the next rotation gives a clean file, and a shipper that exits would also stop mending a restored
branch. The operator's answer names the doubt by an id and not by a path, because the path changes each night and a setting stays in its file for years.

The second check is narrow on purpose. Under a load test a server writes the same line thousands of times a second, so the start of
one file is often the end of the last. We therefore search only where rotation does not explain the bytes: a stretch has vanished as another appears,
or a copy has outgrown a stretch that was over.

## The tie-break

With no timestamps, or with a header, two stretches can begin alike. Pure content would take the second for a copy of the first. But the live file is never a
copy: if a stretch has provably left it (its inode has a rotated name, or the file has shrunk, or we saw it hold something else), what it holds
now is new. That is `hasLeft`, the only place besides links where inodes matter.

## Do the rules earn their place?

Each was taken out in turn, and the package's default tests were run with `-seed 1`.

| Without | Caught by |
| --- | --- |
| skipping the hole | real logrotate, and one scenario |
| listing a linked file once | real logrotate, and one scenario |
| keeping the last live file open, for `rotate 0` | real logrotate, and one scenario |
| refusing a file that does not start as text | two scenarios |
| the tie-break | two scenarios |
| the check at the cursor; the search for counted bytes | one scenario; two |
| choosing the stretch that is read furthest; reading the plain twin; checking the tail again after a read | one each |
| checking the head again after a read | **nothing, at first** |
| recovering the heads of an old ledger | **nothing, at first**: the test's old line was a 404, which the new rules ignore |

Both now have a test that fails without them.

## Cost

An idle shipper beside 14 gzipped logs of 2.3 MB took 0.06 s of CPU in 10 s, start included, against 0.05 s before (one run each). A compressed
file that has been read is remembered in the ledger by inode, size and time, and is not decompressed again.

## Old ledgers

Version 1 opens and becomes version 2, which older shippers refuse. Its heads began at offset 0, so one that starts in a hole is found again by its tail.
By hand, we ran the old binary for two rotations and the new one for two more, with both kinds of writer: all eight keys had their 200 lines.

## What is still not possible

- A file with every line rewritten looks new, and counts again.
- A log that is trimmed to its last lines while a whole copy stays among the rotated files counts those lines again.
- An edit that keeps the file's length, its first kilobyte and the 512 bytes before the cursor goes unseen. It changes no count, but those batches cannot be replayed.
- Without timestamps, a file that repeats an earlier one byte for byte can be taken for it, if the shipper did not see the rotation.
- A line that rotation cuts in two is lost.
