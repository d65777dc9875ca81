# 5000. Directories kept ready

On [the whole fleet](../../checks/3703-the-whole-fleet-on-a-new-seed.md) the slowest questions waited for a branch on a busy host. A first depth or `group=path` read all 5M keys there, and then scanned the rows once for each counter.
The aim was 55 ms of a core for a depth, and 100 for paths.

## The roofline

Fetching and checking the keys takes 85 ms, so no pass over them can meet that ([3900](3900-a-first-filter.md)). Fetching the rows takes 25 to 30 ms on this machine. Sums that exist already take none.

## Changes

1. **The ready tree** (`readytree.go`). Upkeep reads the keys once, and notes each slot's deepest directory in two bytes. A path counts as one more directory, so one tree serves every depth and prefix, also by path.
   If over 57,000 would be needed it leaves out the paths or the deepest levels. While no key has a query, `group=path` is the plain table.
2. **The ready sums** (`readysums.go`). Upkeep keeps each directory's sum over all time, in four counters. A first depth adds those up, and scans only the keys with too few slashes.
3. **A question's other counters** need only named groups. Over all time they take the ready sums and scan nothing. Otherwise they share one scan (`grouping.go`).
4. **Where paths do not fit,** the pass reads only the keys in which [the index of words](4950-an-index-of-words.md) finds a query.

`BenchmarkFirstGroups` asks the analysts' grouped questions of a branch with the fleet's keys, each as if it were the first, and counts four rounds. `BenchmarkPaths` gives some keys a query.
Figures are medians of the processor's time on one thread, in ms. The machine had a load of 40 to 90, and **medians varied by a third between runs.**

Each change alone, in the order in which they were made, one run each on seed 346482:

| | Before | 1 | and 2, with tighter loops | and the index of words | and 3 |
| --- | --- | --- | --- | --- | --- |
| a depth, all time | 267 | 69 | 17 | 18 | 17 |
| with other counters | 395 | 144 | 31 | 38 | 17 |
| in a new window | 253 | 47 | 34 | 37 | 34 |
| with a filter | 293 | 225 | 173 | 17 | 15 |
| paths, no queries | 395 | 1 | 1 | 1 | 1 |
| 15,000 paths in 40% of the keys | 667 | 182 | 65 | 80 | |

The shared scan of 3 was not timed alone. Change 4 gained 7% where 40% of the keys have a query, which is too little, but it is for sites where few have one: see the 4% below.
Without the tree's sieves of the two halves, and with the index of words in their place, 15,000 paths took 128 ms against 75.

Two runs of each build on seed 581407, which nothing was tuned on. They include the same day's work on filters and on scans.

| First question | Before | **Now** | Worst now |
| --- | --- | --- | --- |
| a depth, all time | 211, 195 | **0.5, 0.6** | 36 |
| under a prefix | 53, 53 | **14, 14** | 44 |
| with other counters | 372, 322 | **1.5, 1.7** | 37 |
| with a filter | 123, 119 | **18, 22** | 88 |
| with a filter and other counters | 316, 269 | **14, 25** | 124 |
| in a new window of up to 15 minutes | 180, 130 | **35, 37** | 68 |
| the same, with other counters | 384, 311 | **92, 108** | 146 |
| in a new window of an hour | 230, 313 | **92, 68** | 129 |
| paths, no queries | 595, 447 | **1, 1** | 3 |
| 15,000 paths in 40% of the keys | 911, 567 | **79, 73** | 91 |
| in a new window | 687, 412 | **66, 65** | 99 |
| under a prefix | 261, 246 | **41, 35** | 50 |
| with a suffix | 674, 469 | **199, 151** | 251 |
| 185,000 paths in 4% of the keys | 508, 463 | **290, 204** | 399 |
| 970,000 paths in 40% of the keys | 1,097, 1,778 | **767, 1,027** | 1,068 |

Three real branches answered 705 questions of `lab bench`, with 300 analysts, none wrongly. **No depth read the keys.** Of 568 grouped reads the median took 7 ms of the process's time, nine in ten under 41, and the worst 143. The slowest were in windows.

## Costs

- **Memory.** The fleet's tree has 2,700 directories and takes 10.1 MB. A branch that was asked a depth had that already, for two hours. One that never is has it now. Upkeep lets go of it while a question needs a large tree, and during a load.
  `BenchmarkMemory`, which asks no depth, peaked at **422 MB against 412,** and its load at 404 against 390. That is one run, on a machine so crowded that the load was too slow to be known as one.
- **Upkeep.** The tree takes 0.2 to 0.6 s after each start, and its sums 0.1 to 0.2. Following 3,000 updates a second took about 1 ms a second, before that loop fetched ahead.
- **Intake.** New keys cost the same within the noise: 1.8 to 2.2 µs with the tree, and 2.1 to 2.6 without. In `BenchmarkIntake` the sums first cost 8 to 32%, so a flood now drops them.
  In two runs side by side, batches of 500 then cost the same. Batches of 5,000, which come straight after the load, **still cost 8 to 9% more.** Making the tree explains 2 of those, and the rest was not traced.

## Wrong guesses and mistakes

- We meant to replace the prefixes' codes by the tree. The log of changes needs them in one byte, and they serve prefixes that are no directories.
- The first path of a tree was taken for its parent, which may have the same text. The model test found that.
- The shared scan also took along other counters when a filter scanned only the keys that it drops, and gave them those keys' sums. That showed only once both changes were merged. `TestOneScanGroupsAllOfAQuestionsCounters` has the case.
- A URL can have 1,000 slashes, and at first a few thousand of those could have added 50 MB unasked. `TestDeepKeysCannotSwellTheReadyTree` has that.

## What stands in the way

- **A window still scans.** Fetching rows is 37% of a long window's time, and its baseline 21%. Each further counter costs about 20 ms.
  Sums by directory for every baseline would end that. They were not built: every branch of a host would compute them at the same moment each five minutes, for one question in 200.
- **Over 57,000 paths, or directories down to the level asked, still need the pass.** Of 860 ms for 970,000 paths, 380 go to the tree's cache misses, 210 to cutting and hashing paths, and 100 to scans. No part is large enough to gain much.
  Keeping that tree takes 60 MB. An index of paths on disk would leave the misses and the scans, and so about 400 ms by our estimate. So [bug 4105](../../bugs/store/4105-the-costliest-questions-pass-400-mb-open.md) stays open.
- **Paths with a filter** read every key that has a query, since the index of words does not know where a path ends.
