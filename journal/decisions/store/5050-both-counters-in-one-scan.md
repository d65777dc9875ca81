# 5050. Both counters in one scan, and less garbage

On [the whole fleet](../../checks/3703-the-whole-fleet-on-a-new-seed.md) the slowest questions were a dashboard's first panels, since 24 branches of a host compute them at once.
After [3730](3730-a-cold-dashboard.md) the 39 panels of `BenchmarkColdPoll` took 240 ms of a core. The aim was 130. **They now take about 0.6 of what they did, so 140 to 160 on that scale. That misses the aim.** On a seed that we had not tuned on, it was 0.7 to 0.85.

All figures are the processor's time on one thread, at 5 million keys. The machine had a load of 60 to 120, and a median moved by a third between runs. So the builds took turns on one core, an iteration at a time, and we give the best and the median.

## Where the time went

| Of 280 ms in a profile | ms |
| --- | --- |
| loading rows, for two windows and two counters | 60 |
| reading baselines for those four scans | 45 |
| adding values up, and listing the largest | 70 |
| baselines for the keys that panels name | 41 |
| heads, reports, and allocation | 64 |

A poll also left 45 MB of garbage, which is ten collections. A quarter was the indexes of the baselines' files.

**The roofline.** A quarter of an hour touches 1.4 million slots. Their rows are scattered, so fetching them takes 14 to 19 ms, and all rows take 36. A pass over a counter's baseline takes 4.5.
Two windows that are asked one after the other need two such fetches and four passes, or about 45 ms, before any value is added up.

## Changes

| The first poll, in ms | Best of 13 | Median |
| --- | --- | --- |
| before | 242 | 264 |
| **all changes** | **141** | **177** |
| without the second counter in a shared scan | 170 | 240 |
| without reusing the memory of indexes, lists and gathered rows | 172 | 216 |
| without picking from a baseline with no branch | 146 | 168 |
| without sparing the baseline for keys that had no traffic | 146 | 159 |

Three other pairs of runs gave 223 against 141, 232 against 151, and for medians 290 against 176, and 332 against 227. The second poll takes 36 to 38 ms, as before.
Seed 41177 has 29 panels. Its best went from 247 to 212, and its median from 322 to 232. With 400,000 keys those were 120 to 98, and 134 to 102.

- **A shared scan takes both ready counters,** which lie in one cache line.
- **A lone scan stops in its first half if another panel of its window comes,** and the shared one is made. On a real branch each counter's first directory used to be scanned alone, and then both again. The benchmark asks in turn, and cannot show this.
- **A listed slot takes 12 bytes and not 24, and a span remembers amounts in a flat table.** Together those took the best poll from 158 to 151.
- **A named key that had no traffic in the window needs no baseline.** The benchmark names only keys that had some. On a real branch this spared 60% of 91,000 lookups, so we kept it.
- Long work looks at the network every 0.5 ms and not 0.25, and a read skips the stamps if nothing has changed: 151 to 148. Heads at a ratio of 4, a faster reading of indexes and a search that was later dropped: 153 to 141.

Several of these are each within the noise. Together they are about a sixth.

| A first scan (`BenchmarkScans`), best of 21 or 15 | Before | Now |
| --- | --- | --- |
| 15 minutes of the widest directory | 24 | 21 |
| 15 minutes of a third counter | 33 | 29 |
| 5 minutes that have ended | 25 | 18 |
| a window of more than four steps, all keys | 97 | 67 |
| all time | 47 | 41 |
| **5 or 15 minutes, all keys** | **34 to 38** | **42 to 47** |

The last row is the cost: that scan now takes the second counter too, whether or not anybody asks for it. In a long window that would cost more, so its first question is scanned alone.

## The rest of a branch's work

We logged each read of two real branches, as in 3730. The first poll's reads lasted 0.63 s before. With the first of these changes they lasted 0.27 s, but the coordinator's upkeep had just scanned one of the two windows. A later run was void, since the machine was too busy.
On seed 771203 one dashboard's first poll took 0.19 to 0.21 s of the processor, and 0.6 s on cores that others shared. None of that run's 548 answers was wrong.

- **Outlines have the rank of upkeep.** One takes 0.2 to 0.9 s, so among 2,400 branches some always have one under way. A first question got half of the core there, and should now get nine tenths. That was not timed.
- **A branch gets ready 1.4 s after a burst of updates,** and not up to 10 s later. A burst can leave the wide directories' tallies behind the log of changes. In one run they were ready again 8 s after the questions had begun, and the first poll had scanned each itself.
- A narrow prefix finds its slots with `bytes.IndexByte`. Comparing 5 million codes was 3 ms of its first read's 11.
- A baseline and a checkpoint take 0.7 s at each step, and already give way to reads. Reading only the touched slots could spare a third, but stored data would then rest on those bits. That was not built.
- A prefix's first history is still 72 scans. Each is an ended window, and so about a quarter shorter.

## Memory

A shared scan has 1.4 MB where it had about 1.2, and no longer maps 2.4 MB while it runs. At most six are kept, as before. Since one question can now leave two, those older than 5 s make room. Shorter heads add about 0.4 MB. Nothing was added to the path of an update.
With 400 views and 16 windows `BenchmarkMemory` peaked at 418 MB, against 421 at `fd75777d`. Both builds have the ready tree of directories.

## What lost

| | |
| --- | --- |
| Prefetching rows between the picks from a baseline | 3 ms of a scan's 46, for assembly in two dialects. One core's fetches are bound by bandwidth, and a bare prefetch gained nothing |
| Blocks of a fixed size, which need no checks of bounds | 33 instructions a pick for 42, but 1 ms of 46 |
| Looking for named keys in the shared scan's lists | It found one in forty on a real branch |
| Splitting the loop that adds values up | 3.1 ns a value, against 2.3. We had guessed that its loads waited for its stores |
| Skipping slots whose value of all time is too small | Not built. Under steady traffic nearly every key's is above a short window's floor, and the sums need every slot |

## Left

The two scans are two thirds of a poll, and no part of them is over a quarter: rows, picks, adding up, parsing, and reading the files. One scan for both windows would spare about 25 ms, but a branch hears of the second dashboard only after it has begun on the first.
Keeping the usual windows scanned would spare them all, for 5 MB and a guess at what will be asked.

A familiar poll takes 55 to 75 ms on a real branch. Half is still the passes over baselines, for the changes since the last.
