# 3553: An import goes by its newest line

**The problem.** 410,000 lines over 410 days took 357 s, in 118,081 batches. The grid by which batches end was that of the last file's *first* line, so all of that file counted as recent, and was cut at every five minutes.

| The grid's time | For | Against |
| --- | --- | --- |
| When the import is planned | The fewest batches. | A lost import whose plan is lost too could not make the same batches again. |
| The files' times of change | Free. | A copy changes them. |
| The newest line (chosen) | It follows from the bytes, and the check of layouts reads every line anyway. | A log that ended long ago still gets 72 fine batches. |

Such an import has another name than one of an earlier release. So one that the branch knows by the old name, with no plan, is still cut in the old way.

Single runs on four cores of a host with a load of 150 to 200, so wall times are rough:

| Change | Input | Result |
| --- | --- | --- |
| The grid | the 410 days | about 480 batches: 21 s on the host's busy disk, and 5.9 to 7.2 s on tmpfs. Each midnight is a checkpoint, so syncs set the time. |
| The next batch is made while the last is on its way | the same | 22 s: no gain could be seen here, since the branch is the limit. |
| A collector at 300% | two million lines | 22.6 s of processor time became 18.1. |
| The first two | `treetop try`, a million lines over 14 days | 8.7 s, where the study had 18. |

**Missed.** Five million lines in one day took 37 to 64 s and 60 s of processor time before the collector's change, where mawk and sort took 10 s. Two thirds is the parser, at 4 µs a line, which runs twice: once so that an unclear layout is refused before anything is sent, and once to count.
Keeping the first pass's records in a temporary file would save about 37%. The rest needs a parser that stops detecting once a layout is settled. Neither was tried.
