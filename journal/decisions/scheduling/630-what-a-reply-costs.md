# 630. What a reply costs the coordinator

## The problem

Two cores must carry a rush of 15 questions a second over 2,400 branches. That is 36,000 reads a second, or 55 µs for each with everything included.
[471](471-calls-wait-for-the-cores.md) blamed the calls, but its stand-ins had 150 keys. With reports of real size, reading them and collecting their garbage was half of the time, and the link a fifth.

## How we measured

`TestTheCostOfALargeFleet` has a real coordinator on two pinned cores, and 2,400 stand-ins with the real link and reports in another process. It checks every exact answer.
`BenchmarkJobs/mixed/2400` has the plans, reports and proof alone. The host's load was 30 to 3,000, and one benchmark varied twofold between runs. **The stand-ins starved, so these runs say nothing of waits.** Bytes allocated do repeat.

## The roofline

A familiar read at k = 100 has 300 values and 1,460 ceilings. Unpacking, hashing, packing and summing them at 2 ns a step takes 14 µs.
A call touches about 40 cold objects in turn, at about 0.25 µs each here, and needs about 5 µs of work. So we reckon 15 µs for a call above the link. The aim was 25.

## Each change

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| A difference is applied in a reused workspace, not in nine copies. Unchanged ceilings stay packed, so the digest hashes them apart | familiar k = 100: µs a branch; MB of garbage | 52; 72 | 28; 25 |
| | first-time k = 1,000 | 540; 515 | 448; 219 |
| A survey numbers its items one range of ids at a time, sorts only those that lack keys, and finds each key's directory once | first and later survey, µs a branch | 2,116; 1,974 | 1,052; 734 |
| Leaders are taken by ranges too, names are searched without a closure, and added ceilings come in batches. Both builds have cells | windowed and first-time k = 1,000, µs a branch | 943; 475 | 723; 432 |
| Shorthand reads and fills the structs, without protobuf's bytes in between | `BenchmarkShorthandAcrossAFleet`, µs in three runs | 19.2, 17.5, 11.1 | 20.3, 10.7, 6.7 |
| Its slots are found by a row of tags, not a map | the same | 20.3, 10.7, 6.7 | 18.1, 7.6, 6.1 |
| Heads are packed by hand, not by gob's reflection | ms for an answer, from profiles | 8.8 | 4.0 |
| A catalogue's numbers are saved as bytes | s for a save, from profiles | 0.74 | 0.36 |
| Collections are paced by their cost | 80 real branches of 50,000 counters: MB; cores | 381; 0.33 | 297; 0.35 |

Not measured alone: a reply with no new batch copies nothing of its mark; an answer formats its minute once; and peaks are selected without a sort, from one pass over each cover.
The last matters when a branch is away. The cut is then low, and 2,400 covers were each opened up to 256 times, which took a sixth of a rush.

## The whole

| | `fa30eee2` | Since |
| --- | --- | --- |
| a call with one tiny read and its part of the answer, above the link, µs | 67 (with huge pages) to 97 | 65 to 75 |
| a question in a rush, with the link and upkeep, ms | 191, 238 | 134 to 204 |
| the same on real hosts, 2,400 real branches of 25,000 to 30,000 counters, with the cheaper link | 330, on the shared host | 150 |

**The aim of 25 µs is missed.** The stand-ins changed between the columns: they gained recaps and two counters. What is left of a call is first touches, 5 to 10 µs each in encoding, decoding, the mark and the scheduler.
Getting nearer takes one flat record for each branch in place of its maps and pointers, or reads that share their ask across a round. Saving the marks took 5.5 ms at the median, of which 1.9 are a lone branch's too, and was not changed.

## Why the memory had risen

[The comparison with `bae4d86b`](../../checks/415-the-everyday-benchmark-old-against-new.md) found 34 to 47% more. Both builds let a small heap grow to 3.7 times what was live, so 40 to 60 MB more of live data would explain it. We did not trace those.
Now a collection comes at half of the live heap again, but only once fifty times the last one's processor time has passed. Near `--memory` it comes in any case. A large fleet therefore uses more of its limit than before, and a small one less.

## What lost

- **Huge pages for the heap** (`addb2e6c`). We expected a quarter. Four alternate runs gave −4, 14, 1 and 5%, and whole runs showed nothing. It also needed one huge object at the start, which the runtime might clear.
- **Reading a difference in time proportional to its length.** We reckon that a quarter to two thirds of a report's blocks change between questions, so it was not built.
- We guessed at goroutines, timers and channels for each call. There were none.

**Tests that are gone.** Commit `ea4b2c00` took out `TestTheCostOfALargeFleet`.
