# Windows without memory

Four dashboards of 16 panels ask about four windows by four counters, and each window moves every five minutes. A window's value is a counter less its value at the start.
At `4c62676` a branch held those starts in memory, and every update did work for every selection that it remembered. The rows of 5M keys with four counters take 280 MB,
the program 30, and the limit is 400. Four starts would take 144 MB more.

| | Memory for 16 windows | A familiar read of a window | Updates, with 400 views remembered |
| --- | --- | --- | --- |
| Starts in memory, within one budget that everything competes for (`4c62676`) | 144 MB to hold them all | 0.4 ms | 7% of a core |
| Bounds for each 64 slots, and approximate histograms ([19](019-first-reads-and-one-core.md), not built) | small | mostly no file | |
| **Starts in their files, and a log of changes** | about 15 MB | 1.5 ms at once, and 15 ms after seconds | 1% of a core |

An update now only appends to a log of changes for its counter. A selection's tally takes the changes that it lacks when it is next read, or when it would otherwise fall out of the log.
For a window that needs each changed slot's value at the start. A few seconds' changes touch every chunk, so it is one pass over one counter of the baseline's two files,
and all selections of that window share the pass. The few thousand slots that questions ask about are remembered.

With that, nothing large competes for memory any more, and the budget is gone: its claims, its waits, and its order of who yields to whom. Each part has a limit of its own again.

A minute before a step, the branch scans the windows that those in use will turn into, whose baselines exist already. So the first poll after a step is as quick as any other.

## Old against new

`GOMAXPROCS=1 go test ./internal/store -run '^$' -bench '^BenchmarkReads' -benchtime 1x`, at `4c62676` and `8f062a8` in turn, three times each, on an otherwise idle machine. These are medians, in ms.

| | First-time, old | New | Then with a large k, old | New | Familiar, old | New | Familiar and large, old | New |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all keys | 2.7 | 0.4 | 3.3 | 3.7 | 0.3 | 0.4 | 2.4 | 2.4 |
| a fifth of the keys | 45 | **59** | 2.5 | **5.3** | 0.3 | 0.4 | 2.6 | 2.5 |
| an 80th | 16 | 19 | 9 | **13** | 0.3 | 0.4 | 2.3 | 2.2 |
| every key, by a prefix | 72 | 72 | 7.3 | 3.1 | 0.3 | 0.4 | 2.5 | 2.8 |
| six hours | 48 | 65 | 6.5 | **27** | 0.3 | **1.5** | 3.2 | **5.2** |
| three past hours | 72 | **137** | 4.7 | **63** | 0.4 | 0.6 | 2.5 | **3.9** |

Plain reads were meant to get no slower, and **that is missed**: by 0.1 ms for a familiar one, which now does the work that updates did, and by up to 14 ms for a first one.
Reads of windows are slower by up to 65 ms at first, and by 1 to 4 ms after that. We took it, since the least wait on a real link is 200 ms, and the old form could not hold a dashboard.

Our first version was worse in three ways, which comparing showed and no test had:

- A large familiar read of a window took 10 to 20 ms, since its slots were too many to be remembered. Whether they are now goes by the length of the whole read.
- The list of the largest values had one item in 128, so a survey of 50,000 scanned again, for 86 ms. It has one in 64.
  That made the first short read go through 78,000 slots, so a scan now makes its short lists too, and sorts none until it is used.
- Each key that was read in a window opened the baseline's files, to check that its value was not 0. Every caller knew that already.

## What is left

- Half of a branch's time under dashboards is those passes: copying the files from the kernel, and finding where each run starts. A column with its widths first would spare the second part.
  It would be a third layout to read, and the target is met without it.
- The figures assume that the kernel has room to cache the files, about 50 MB for each start. We did not measure a machine that has not.
- A replay at full speed outruns the log of changes, and each selection's next read is then a scan.
- A coordinator that takes its link for very fast asks for reports of 200,000 ceilings. `BenchmarkMemory` has two such, and they take a branch to 440 MB, or 490 beside a replay in 32 MiB bodies.
