# 720. What a poll costs

A familiar question's reports and sums now take about 0.4 of their time, with no cache and no change on the wire. **The aim of 8 µs a branch is met at k = 10, nearly met at k = 100 over all time, and missed by far for a panel of 100 rows.** The garbage has not fallen.

## The problem

In [the run of the whole fleet](../../checks/692-the-whole-fleet.md), applying differences took 19% of the coordinator's time, and sums and peaks 12%. With 1% of the branches away, finding peaks took 1.65 times as long beside the reading.

We took it that a difference is tiny beside its report. So we counted, in `lab sim --branches 12 --counters 5000000 --rate 3000 --backdate 3h` with that run's seed. These are means over the familiar reads in the last third of nine minutes.

| View | Names | Values that change, in all counters | Ceilings | Those changed or added | Reads with none of those | with a shift | with a higher threshold | with other names |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all time | 32 | 10 | 354 | 14 | 63% | 2% | 0% | 12% |
| | 343 | 91 | 2,417 | 37 | 55% | 0% | 1% | 9% |
| | 2,474 | 443 | 28,872 | 642 | 11% | 0% | 1% | 32% |
| a window | 43 | 23 | 351 | 40 | 3% | 12% | 7% | 5% |
| | 295 | 64 | 1,935 | 162 | 0% | 6% | 7% | 27% |

**So a tenth of a panel's ceilings change at each poll,** and a fifth or more in the first four minutes, when the windows are as young as that run's. We had guessed a hundredth. Without `--backdate` a simulated window holds the loaded day, and that guess looks right.

## How we measured

`BenchmarkPolls` in `lab/sim` has 2,400 branches that share the counts of 30, of 5M counters each. Each view is polled every 10 s. A panel has a window of five minutes and one other counter.
The host's load was 40 to 80 on 24 threads. The old build's reading then took about as long as in the real run.

Processor time for reading, summing and judging, in µs a branch. Both builds ran at once, three times, on the same replies. The new one is `410c2c12` with only this entry's changes.

| View | Names; ceilings | `410c2c12` | Now | MB of garbage a question, before; now |
| --- | --- | --- | --- | --- |
| all time, k = 10 | 38; 190 | 7.6, 5.3, 5.9 | 4.5, 2.6, 2.6 | 9.5; 8.3 |
| k = 100 | 296; 1,072 | 34, 29, 26 | 11.5, 8.9, 12.9 | 18; 19 |
| the same, 1% away | | 32, 26, 28 | 11.4, 9.9, 10.6 | 19; 20 |
| k = 1,000 | 3,222; 7,924 | 204, 168, 171 | 79, 68, 77 | 98; 134 |
| panel, k = 10 | 50; 400 | 18, 14, 15 | 6.6, 6.2, 7.1 | 15; 13 |
| k = 100 | 426; 1,875 | 65, 50, 53 | 27, 20, 23 | 27; 30 |
| the same, 1% away | | 68, 60, 56 | 27, 21, 22 | 28; 31 |

The missing branches there are bounded by their own last reports, which is the cheap case. Thresholds are now also split so that there are a third fewer ceilings. With that, the two rows for k = 100 took 9.7 and 22 µs in one run.

## Each change

Each row is one run, or one pair, and the host varies by a fifth. The figures are for k = 100: all time; panel.

| Change | Part | Before | After |
| --- | --- | --- | --- |
| Up to 16,384 ceilings stay plain. Values take whole bytes, and move between the orders of ids and of slots by runs. Pairs are decoded in one pass | reading | 16; 44 | 6.7; 19 |
| Plain ceilings again, with one goroutine, the next branch's lists prefetched, and each other counter summed once | summing | 16; 22 | 6.3; 10 |
| Values go four to a check of bounds, and a merge copies a stretch of fixed length | reading | 8.2; 21 | 7.6; 19.5 |
| Every ceiling is added to its bucket, and what a cell's first bucket gets is spilled afterwards | summing | 7.4; 10 | 5.7; 7.4 |
| The two changes to pairs, alone | ns a pair | 15.6 | 9.4, and then 8.1 |

Not measured alone, since they need a missing branch's outlines: the sum that weighs residuals is made from the whole one and shares its search; single ceilings are gathered only if there are peaks;
and the cut for the last rival comes from the rows' upper bounds, so that a missing branch's threshold no longer lowers it.

A simulation of 1,314 questions, most with 6% of 60 branches failing, printed the same waits, bytes and certain rows with both builds.

## What it costs

A plain ceiling takes 4 bytes, where it took 2 to 3, and a value about half a byte more. The whole fleet's heap had 660 MB of ceilings, so we reckon on 250 MB more.
In that simulation the views took 101 MB in place of 89. On `scattered` and `compound` (300 branches of 100,000 counters, `--memory-mb 600`, seed 7202) they took 7 and 8% more, and the waits and refusals were the same. Where memory is full, fewer views keep their reports.

## What lost

- **Telling a cell's ceiling from another while adding it.** Parting them first took 2.9 ns a ceiling, and one loop without a branch (`511b3d5d`) about 3. Adding all alike takes 1.4. We blamed the table's cache misses, but one of a 64th the size saved only a seventh. The cost was instructions.
- **A higher α,** 0.55. At k = 100 it nearly halved the ceilings but added 45% more names: 9.4 µs against 9.2 over all time, and 19 against 22 for a panel. That leaves less slack for too little.
- **Pairs in two passes,** with the positions added up afterwards: 9.1 ns against 8.1.

These were not built. Their gains are reckoned from the new profile.

| Design | Would save at k = 100: all time; panel | Why not |
| --- | --- | --- |
| A shared base with an overlay of changed ceilings, under an additive digest | 0.7 µs; nothing | A panel would fold its overlay in at every second or third poll |
| Keeping a view's sums by bucket, and adding only what has risen | 1.5 µs; under 1 | Each shift or new threshold spoils them, and the proof would have state that overlapping questions must keep right |
| Patching packed values in a copy, under an additive digest | 1.5 µs; 3 | A second way through strangers and twins, for only the reads that keep their names |

The first two would about halve the time at k = 1,000, and the first would end half of its garbage. Such questions are one in thirty.

## What is left

Of a panel's 22 µs, 4 decode its pairs, 5 pass over all its values, 4 move and copy ceilings, and 4 find peaks. No one loop has over a sixth.
