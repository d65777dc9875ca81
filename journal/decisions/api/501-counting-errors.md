# 501. Errors are counters, but not yet defaults

## The problem

A till that retried a 503 took 65% of its region's links. `bytes_missed` now shows those bytes, but nothing said that they were errors. The aim was `errors_4xx` and `errors_5xx` by default, at next to no memory for keys with none.

## Options

None of the costs was measured. They follow from the rows' layout.

| | Cost | |
| --- | --- | --- |
| Two more dense columns by default | 16 bytes for each key in memory: 80 MB at 5 million, and wider undo entries and baselines | too much of a branch's 400 MB |
| Columns in untouched pages | a page has 512 keys, so errors on 1% of keys touch 99% of pages | saves nothing |
| Errors under marked keys in the old columns | every selection, id and report would have to know the mark | a second key space |
| A map from slot to value for sparse counters | about 16 bytes for each key that has errors | right, but it needs the undo log, checkpoints, baselines and the tail to change |
| **The shipper can count them, and a fleet adds them as any counter** | as the first, for those who choose it | built |

So the aim is not met: an upgrade does not bring them. The map is the next step, and needs no further change to the shipper or to answers.

## What went wrong

The reader of the combined format stopped at an error's status, since a port scan's request may be anything. The first version therefore counted every error under `(no URL)`.
It now reads on only if that class is counted. Without the counters, an error that fetched nothing still makes no key.
