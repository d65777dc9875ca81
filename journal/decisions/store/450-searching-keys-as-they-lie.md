# Searching keys as they lie

At 5 million keys a first filter took 0.66 s of a branch, a first depth 0.5 to 1.8 s, and eight new filters at once 6.7 s. The slowest branch adds that to a round. The aim was 0.2 s.
A profile put the time in instructions: an automaton over every byte, writing out every key, and a walk up the tree for every slot.

All figures are milliseconds of CPU at `GOMAXPROCS=1`, for the branch's half of a first report, with the files in the page cache. They are the median of three. The machine had 60 to 130 runnable threads on 32 cores,
and the old build took about 1.25 times as long there as on a quiet one. Differences of 20% are noise. The keys were:

- *hex*: those of `BenchmarkFirstReads`, 80 bytes of which most are random. 430 MB in 45 files.
- *paths*: its `-paths` with a real web server's log. 232 MB.
- *queries*: those paths with a signed query of 170 bytes. 912 MB.

| First read | hex: before | now | paths: before | now | queries: before | now |
| --- | --- | --- | --- | --- | --- | --- |
| `contains=images` | 830 | 228 | 632 | 178 | 1,755 | 664 |
| `exclude=/health` | 822 | 257 | 604 | 172 | 1,802 | 611 |
| `contains=.png` | 886 | 272 | 579 | 244 | 1,945 | 782 |
| `contains=abc` | 745 | 376 | 550 | 149 | 2,186 | 753 |
| four texts to exclude, one of one byte | 847 | 435 | 701 | 306 | 1,353 | 821 |
| 16 texts to exclude | 1,004 | 381 | 598 | 344 | 1,761 | 716 |
| two suffixes | 423 | 159 | 346 | 114 | 397 | 421 |
| eight new filters at once | 6,783 | 1,569 | 4,770 | 983 | 13,594 | 3,753 |
| depth 2 | 479 | 130 | 506 | 261 | 936 | 393 |
| depth 4 (hex: 5,000 groups) | 537 | 320 | 531 | 402 | 695 | 660 |

On hex, 200,000 groups take 1,200 (were 1,500), and a million 2,100 (were 2,900). A text of two bytes takes 450, and 16 texts that start as the keys do take 530 to 850, since the search gives up and the automaton runs.
A window takes 75, a prefix of every key 45, and a narrow prefix 6. **So a plain filter on real paths meets the aim, and depths with many groups and long keys do not.**

## The roofline was too low

The estimate of 25 ms was the time to read 400 MB of memory. But the keys are in the page cache, and `pread` alone takes 60 to 80 ms and their checksums 20. Then the rows must be scanned, 45 ms if most keys are kept.
Mapping the files would save the copy, but counts them in the branch's 400 MB. So the floor for hex is about 130.

## What each step gave

| | `images`: hex, paths | depth 4: hex, paths |
| --- | --- | --- |
| before | 830, 632 | 537, 531 |
| 64 keys written out end to end and sampled; a table of each directory's group for the scan; only a sieve's exceptions are noted | 327, 346 | 421, 384 |
| sampled as they lie, with a key put together by walking back through its block | 217, 125 | 307, 737 |
| a key put together from the last one that was | 216, 175 | 337, 388 |

The steps of the first row were not timed apart. Writing keys out cost 22 ns each, as much as the search. A text ends either in what a key shares with the one before it, and is then inherited, or in its rest. So only the rests are searched,
and the few seams whose bytes a text has. Walking back made 16 texts take 750, because nearly every seam is then a suspect.

- Skipping each run of 4,096 keys whose ends are in one group, together with the second row, took depth 2 on hex from 410 to 150. It does nothing for groups of under 4,096 keys in a file.
- Constant strides took a sample from about 11 instructions to 6, and from 0.95 ns to 0.65 in a loop by itself. In whole reads that was within the noise.
- Unrolling the scan's histogram by four gained nothing, and was not kept. Remembering the last directory's parent and fetching the next cell of the tree's index made no difference that showed.
- Sharing a pass saves each further filter its 90 ms of fetching, and no more: each still samples for itself. One table for all would be as slow as its shortest text, and was not built.

## What was not built

- **A directory number kept for every key.** It would leave only the scan, about 80 ms. But it takes 10 MB for ever, and 30 more with a million directories, in a branch that was at 399 of its 400 MB, and a hash for each new key.
  The tree still keeps the numbers for two hours after any depth is asked. A million groups are slow because each is met in up to 45 files, and each meeting is a SipHash and two cache misses.
- **The largest keys first.** Their text is scattered through the files, at two block reads each, so 65,536 of them cost about as much as the whole pass. And a row's share needs the total.
- **Searching for a text's rarest byte** with `bytes.IndexByte`. It would be ten times as quick on hex, where most letters never occur, and we expect little on real paths.
- **Vector instructions.** Go has none without assembly, which would be written once for each processor.

## The operators' mix

Three minutes of `BenchmarkOperators` with the new passes gave a flat profile, at 4% of a core. Scans were 17%, batches 14%, reading baselines 12%, finding prefixes 9% and passes over keys 4%.
Over half of finding prefixes was two binary searches in each of 45 files. The second now gallops from the first, with the code that outlines already had. We did not time that alone.
