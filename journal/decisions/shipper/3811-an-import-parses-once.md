# 3811: An import parses once

**The problem.** Five million lines took twice as long as awk and sort ([3553](3553-an-import-by-days.md)). Of the 63 s of processor time of `treetop try`, 55% was the parser, twice over, and 22% the branch. A compressed file was unpacked three times, or four beside others.

**The roofline.** A line takes the parser 3 µs, so one pass is 15 s, or 3 s on five cores. Nothing may be sent before that ends, since an unclear layout must be refused whole. Then one goroutine makes the batches, in about 3 s, while the branch writes some 46 baselines of a million keys. So about 6.5 s.

| Option | Verdict |
| --- | --- |
| Keep the parsed lines in a temporary file, packed and with S2 | Chosen. It takes 13 to 28% of the text. It is only a cache: without room, or when a file has grown since its plan, the same code parses again. |
| Keep them in memory | 170 MB for these, and no limit for a year. |
| Add up each chunk in the first pass | Batches end at a count of keys, so they would end elsewhere, and an import that was cut short could not go on. |
| A parser that stops detecting once a layout has settled | Its profile is flat, with no line over 2%. Only a second parser would gain much, and the two would have to agree. Not built. |

**Each gain by itself,** on a plain log of one day, with five cores each for the import and the branch, on a host with a load of 15 to 35. Single runs, or two.

| Change | Wall | Processor |
| --- | --- | --- |
| Parse and unpack once, in larger groups of chunks | 13.3 → 13.0 s; gzip 15.3 → 8.9 s | the import's: 38 → 23 s |
| With over two cores, no pauses for the network poller | 11.5, 10.2 → 9.1, 8.1 s | the branch's: 9.9 → 6.9 s |
| A copy's columns are read ahead on two goroutines | 9.1, 8.1 → 7.4, 7.2 s | 6.9 → 7.3 s |

The second row left out every pause. Those of reads were then put back, which made no difference beyond the noise. A row of another space is also looked up once and not twice, which was 1% in the profile and was not timed.

**A wrong guess.** The parser was taken for the limit. With enough cores its second pass had run while the branch was at work, so removing it gained next to nothing until the branch was faster. On one or two cores a branch runs as before.

**All together,** in turns. The JSON was made after the last change, and only the first log was profiled. Five questions, two of them about statuses, had the same answers before and after on each.

| Five million lines | mawk and sort, after `zcat` if need be | Before | After |
| --- | --- | --- | --- |
| nginx with a cache status | 8.7 s | 10.8 s | 7.8 s; the worst of four runs 9.7 s |
| The same on two cores each | | 21.2 s | 12.6 s |
| The same by `treetop try`, five cores in all | | 12.5 s | 8.6 s |
| nginx's stock format, gzip | 12.6 s | 15.4 s | 7.0 s |
| Squid | 7.4 s | 10.1 s | 7.5 s |
| JSON, three days in four gzip files | 12.5 s | 23.9 s | 10.7 s |
| 410,000 lines over 410 days | | 9.2 s | 9.1 s |

An import that was killed twice, and run on 8, 3 and 5 cores, gave the same answers too. So did one with no temporary folder, in 10.3 s. Its peak was 230 MB.

**A default branch uses two cores,** so it takes the last two changes only if `GOMAXPROCS` gives it more, as it did here. The row for two cores is the default's.

**What is left.** It is as fast as awk only with several cores, and takes three times the processor time. The 410 days are the branch's files and syncs, and took up to 13.7 s while the disk was busy. A baseline reads every row, though five minutes change one in a hundred. Writing only those would need another way to save copies.
