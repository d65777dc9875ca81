# First reads, many views, and one core

[18](018-a-branch-at-full-size.md) left a branch of 5M counters short of its targets of 100 ms for a first-time read and 5 ms for a familiar one. A new window took
170 to 380 ms. Its benchmark also hid two worse things, which showed once it asked about 400 views in turn, and timed reads from when another process sent them:

- Only some fifty prefixes fitted in memory, so with the operators' hundreds of views most familiar reads were scans.
- On one core a familiar read waited 10 ms at the median, and up to 50, behind any long work.

`GOMAXPROCS=1 go test ./internal/store -run '^$' -bench Reads -benchtime 1x`, before and after. The machine's 32 hardware threads had a load of 50 to 120 throughout.
So first-time reads are given in CPU time, which a busy sibling thread and shared memory still inflate, and the benchmark ran at the highest priority. Each figure is from one run.
A few of the familiar "before" figures are from a second run at a load of 50.

| First-time, ms of CPU | Before | Now | Familiar with 4,000 names and 5,000 ceilings, median: before | Now |
| --- | --- | --- | --- | --- |
| all keys | 3 | 3 | 2.2 | 2.3 |
| a prefix with an 80th of the keys | 15 | 21 | 2.1 | 2.2 |
| a fifth | 35 | 50 | 1.9 | 2.1 |
| every key | 75 | 62 | 2.0 | 2.3 |
| six hours | 188 | 69 | 4.2 | 3.7 |
| three past hours | 339 | 89 | 5.8 | 3.1 |
| four hours, and a prefix of every key | 232 | 98 | 3.2 | 3.4 |
| past hours, and such a prefix | 293 | **118** | 6.9 | 3.7 |
| a new hour, or the one just ended, beside its checkpoint (wall time) | 282, 312 | **173, 122** | | |

The last two rows were 106 and 91, 92 in another run, and past hours with that prefix took 72 when repeated at a load of 78. A small familiar read takes 0.3 to 0.5 ms.
A new narrow prefix has become dearer, since it now writes and reads a byte for each slot.

| A small familiar read, wall ms | Before: median, p99 | Now |
| --- | --- | --- |
| one of 400 views in turn | 4.3, 18.5 | 0.2, 0.6 |
| 32 in one call, together | 8.7, 18.5 | 4.5, 9.5 |
| beside nothing, which shows the machine's noise | 0.9, 5.1 | 0.8, 5.5 |
| beside surveys of 50,000 | 9.8, 34.7 | 0.6, 4.9 |
| beside lists of 100,000 | 9.1, 26.7 | 0.8, 7.8 |
| beside new prefixes | 1.2, 17.8 | 0.7, 4.7 |
| beside new windows | 10.5, 37.4 | 0.5, 4.6 |
| beside turns of the hour, one after another | 6.6, 30.6 | 0.7, 11.0 |

## Windows: the file is the form in memory

The time went evenly to decoding varints from up to six files, packing them, and two scans. [Tuning those](../time/013-windows.md) had gained nothing twice.
Now a column has [one form](../../../docs/internals/format.md#copies) on disk and in memory: runs of 16 values, each at the width of its largest. We built two ways to store baselines in it.

| At a load of 40, in ms of CPU | Disk after 37 days | Open window | With a prefix of every key | Past hours, with that prefix |
| --- | --- | --- | --- | --- |
| Varints, in chains of up to six (another run) | 1,693 MB | 183 | 220 | 278 |
| Every sixth whole, and the others built on that one ("Pack columns, build each baseline on a whole one, scan once, and let long work yield the core") | 1,662 MB | 70 | 96 | 78 if both ends build on one file, and about 100 if not |
| **Every baseline whole** | **2,061 MB** | 58 | 60 | 78 |

The second has no slack, and reads nearly twice the bytes from a disk that is cold. We took the third, and **it misses the old target of 2,000 MB of disk by 3%**.
That grows by about 100 MB each time the counters double, as half of it did before. Five-minute baselines would add 600 MB if they were whole. They could build
on their hour's instead, which the format can still say and the reader still reads.

A window that has ended is held as one column of differences, where it was two of counters. So it takes a third of the memory, and one lookup for each name.

**One scan.** The head's floor came from the histogram, so the head needed a second scan. Now a sample of 16,000 slots chooses the floor, and one loop counts and collects.
A poor sample costs that second scan. Our first took every 305th slot and missed a whole prefix, since the benchmark deals keys to five of them in turn. It is now random.
Making a prefix's head from that of all keys is no longer worth its code, and is gone.

**A young window outgrew its head** between two questions, so its familiar read took 53 to 76 ms. A head that overflows now raises its floor.
At first every head did. Those that had grown during a load then stayed for good, and left no room for a window: familiar questions about today took 130 ms on real processes.

**Names.** A cell of the index had 7 bits of the id that a fingerprint does not have, so looking one up read the row of every neighbour. It now has the fingerprint's last 7.

## Prefixes: one byte a slot for all of them

| 255 prefixes, each with an 80th of the keys | Memory | To test a slot |
| --- | --- | --- |
| A bitmap each, as before | 160 MB | a load |
| A sorted list each (not built) | 32 MB | a search, for each view at each update |
| **For each slot, the longest prefix that it has** | 5 MB | a load, shared by all views |

Two prefixes either nest or are disjoint, so the third is exact. The 256th takes the place of the one unused for longest. Filters such as `contains` do not nest,
and will need bitmaps; a scan already takes its members as one. If most of a file's keys have a prefix, only the others are read, so the worst prefix has half of the keys.

## One core

Go looks at the network when it has nothing to run, or else every 10 ms. We expected `runtime.Gosched` to do, but a goroutine that yields is itself something to run.
A sleep takes a millisecond on an idle core. Threads of low priority would hold locks while they starve. So each 250 µs, long work [writes to a pipe and waits to read it](../../../internal/branch/store/pace.go),
which takes it through the poller, behind whatever has arrived. A read counts as long after 32,768 rows. A checkpoint also rests while a long read runs.

Some work had no steps to pause between. Keys are now sorted 4,096 at a time and merged, and leaders are selected without sorting them.

## Real processes

```sh
treetop lab bench --branches 4 --counters 5000000 --rate 3000 --interval 100ms --links none --env GOMAXPROCS=1 --settle 2s --hour 30s --today 9h --shape mixed,spread=0 \
  idle,for=10s first,gap=300ms first,window=today,gap=300ms familiar,window=today,times=10,gap=200ms load,speed=20,for=50s load,speed=20,for=50s,window=today hour,times=2
```

The load was 80 to 100, so the nodes were given the highest priority once loaded. An hour of 30 s brings a checkpoint 120 times as often as a real one. No answer was wrong, and no branch passed 276 MB.

| The whole wait, with the coordinator and the slowest of four branches, ms | Median | Worst |
| --- | --- | --- |
| familiar, today, one at a time | 8 | 11 |
| the operators' mix at 20 times its speed: familiar and small | 12 | 141 |
| first-time and small | 43 | 196 |
| the same about today: familiar | 11 | 136 |
| first-time | 41 | 135 |

A branch's own share is in `treetop_branch_call_seconds`. At the one that we counted, all 906 calls before the last phase took under 100 ms, and 723 under 5 ms. It made 192 scans, which accounts for the rest.
The four used 0.3 to 0.4 cores together in the mix, and 0.08 when only updates and checkpoints ran.

## What is still over

- **The turn of the hour.** The first question about the hour just ended took 330 ms at the slowest real branch. In a run with one branch it took 90 to 160 ms, as did the new hour.
  Its end has no file yet, so it is read from the rows, beside the checkpoint that is writing it. We did not find what else held that one branch.
- **Past hours with a prefix of most keys** are at 72 to 118 ms on this busy machine. We had no quiet core on which to measure them.
- **More than two windows at once** (mended in [64](../../checks/064-reviewing-the-store.md)). An open window by bytes holds 14 to 17 MB, by requests 6 to 8, and one that has ended about 11. There is room for some 29 MB, so
  operators who alternate among more make each read a first-time one. No packing can mend that: the starts of 5M counters have, we estimate, 20 to 24 bits of information each.
  The design that could is to keep only each view's head and names, and a bound for every 64 slots, and to read the file when a bound is passed. A familiar read would then
  depend on the disk, and histograms would be approximate. It is not built, and windows on five-minute steps will want it.
- **A call is answered as a whole.** A familiar read that the coordinator puts in one call with a first-time one waits for it.
- **A large batch applies under one hold of the lock,** and so does a new index when there is no room for two: about 100 ms, in a bulk load or once for each 12% more keys.
- Every figure is with the files in the page cache, and baselines of older formats are read as slowly as before until they expire.
