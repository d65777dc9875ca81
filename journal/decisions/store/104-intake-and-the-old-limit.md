# Intake, and what the old limit of memory had built

## Why intake fell

Measured from outside, a branch's peak intake fell from 628,000 updates a second at `dc36fe0` to 422,000 at `4c62676`, and was no better with two counters than with four.
Our own benchmarks ran the store without its program, or gave the branch every core.

`BenchmarkIntake` sends bodies that are ready to the program of any release, which has two threads. The cause was one line. To stay under 300 MB, [a branch collected garbage](018-a-branch-at-full-size.md) at a tenth
of its heap. The rows are outside the heap, which is a few megabytes, so it collected after nearly every batch. One run each, with two counters and batches of 5,000:

| `dc36fe0` | `4c62676` | `4c62676` with `GOGC=100` |
| --- | --- | --- |
| 1,676,000 | 945,000 | 1,666,000 |

A branch now uses its batches' buffers again, and collects at a quarter. At a half it took in 3 to 27% more, and its peak under dashboards was 389 MB where it is 381. The limit is 400, and 3,000 updates a second
are what a branch gets, so we took the memory. A floor under the garbage would serve both, but the lab runs 2,400 branches on one machine.

These ran in turn, three times each, on an idle machine. They are thousands of updates a second: the median, and the range. The two tables are from different machines, and ours is faster than the one outside.

| Counters, and updates in a batch | `4c62676` | `56dcbfb` |
| --- | --- | --- |
| 2; 5,000 | 798 (669 to 908) | 1,305 (914 to 1,675) |
| 2; 500 | 529 (522 to 580) | 696 (457 to 714) |
| 4; 5,000 | 722 (680 to 795) | 857 (674 to 859) |
| 4; 500 | 520 (462 to 538) | 530 (413 to 653) |

| | `dc36fe0` | `8f062a8` |
| --- | --- | --- |
| 2; 5,000 | 1,485 (1,388 to 1,532) | 1,377 (1,069 to 1,390) |
| 2; 500 | 739 (735 to 787) | 684 (660 to 792) |

So with two counters it is back to within 7%. With four, the ranges overlap, and we cannot claim a gain: each further counter has its own log of changes, and its columns in each checkpoint. No one part of that profile is large.

## What was built for 300 MB

| | Now | Why |
| --- | --- | --- |
| One budget, with claims, waits and an order of yielding | gone | [windows no longer need it](102-windows-without-memory.md) |
| Giving the heap's free pages back by hand | gone | with the budget |
| Garbage at a tenth | gone | above |
| The slots of new keys as stretches | gone | it saved 0.5 MB, or 19 for one body of 4.8M keys |
| Copying the undo log's map to shrink it | gone | the map is dropped whenever no snapshot needs it |
| A large batch gives back its pages as it is read | **kept** | without it, a load in 32 MiB bodies takes 469 MB and not 414, and one body of 4.8M new keys 536 and not 361 |
| A group's new keys in a table of offsets, and ids for only a batch's first 65,536 keys | **kept** | that body would take over 200 MB more, by arithmetic |
| Keys sorted 4,096 at a time, and their ranks found in passes | **kept** | those steps are also where familiar reads pass |

Four counters took 80 of the 100 MB by which the limit rose. What we kept stands between one large body and a machine of 512 MB, whose producer would send that body again after each restart.
