# Testing against real rotators

## The problem

The shipper's seeded test played a *model* of logrotate, written by the author of the shipper. It passed 2,000 histories, and knew of none of the
[three double counts](053-knowing-a-file.md) that a review found with the real program. A model tests only what its author has thought of.

## The test

`TestRealLogrotate` runs logrotate 3.21 six times for each combination of:

| | |
| --- | --- |
| how | `create`, `nocreate`, `copytruncate`, `copy`, `renamecopy` |
| compression | none, `compress`, with `delaycompress`, with `compressext` |
| numbers | `start 1`, `start 0`, `dateext` |
| ending | none, `extension`, `addextension` |
| and | with and without `olddir` and `shred`; `rotate` 0, 2 and 20; a writer that appends and one that does not |

That is 4,320, and three times as many since [entry 125](125-what-a-client-can-write.md). The shipper polls while logrotate runs, crashes on either side of the branch's commit, stays down for as many rotations as
are kept, and replays to a branch that is rolled back. Every line has a key of its own, so a loss cannot hide a double count. Lines that are written at a moment
when logrotate itself can drop them must count at most once, and all others exactly once. There must be no doubt, and no false report of a vanished file.
`TestRealPipedLoggers` does the same for four settings of cronolog and five of rotatelogs.

The shipper runs inside the test, against a model of a branch: the real program polls once a second, and would never see a rotation half done.
A seed fixes the schedule but not how the two processes interleave, so a failure need not repeat. The default run takes 20 combinations. All of them take about four minutes of CPU:

```sh
go test ./internal/ship -run 'RealLogrotate|Piped' -matrix -seed 1
```

## The old shipper

It can be given the 1,080 combinations that need no `--rotated`. It failed **531**, and 79 of those counted a line twice (34 failed only on reports of vanished files, a check that was still a little too strict; see below). Half of the 1,080 use `extension`, whose
files it never found; of the other half it failed 193. It failed 5 of the 7 piped settings that it can be given.

## The new shipper

| Run | Failures | Why |
| --- | --- | --- |
| seed 1, with no writes at moments when lines can be dropped | 0 | |
| seed 2 | 5 | **The test was wrong.** A line that came between the copy of an empty file and its truncation does vanish, and the shipper said so. The test now demands one report for each such file, and no other. |
| seed 2 | 1 | **A double count.** `shred` had overwritten only the first 200 bytes or so of a file. We had guessed that random bytes show as a share of control characters in the first kilobyte, and these were too few. Now the first 24 bytes must be text. |
| seeds 2, 3 and 4 | 1 | **A false report** of a vanished file under `renamecopy`. As far as we can tell, the file moved on between listing the folder and looking at the name, in both looks. A name that vanishes in between now means "look again". |
| seeds 1 to 5 | 0 in 21,600, and 0 in 45 piped | |

The 2,000 modelled histories still pass (`-seeds 2000`).

Two things were not our faults. With `rotate 0`, `compress` and a mode that copies, logrotate makes no copy and then fails to compress it. And cronolog exits with 3 at the end of its input.

## Under load

By hand, with real processes: 1,200,000 lines in 40 s, 19 runs of logrotate with `copytruncate` and `compress` between writes, 14 SIGKILLs of the shipper
and 6 of the branch. All 500 totals were right.
