# 3730. A cold dashboard at a branch

The first poll of two dashboards set [the whole fleet's](../../checks/3404-the-whole-fleet-on-twice-the-hosts.md) p99. Its 39 panels took about 1 s of a branch's core, and five times that on the worst host.
[3731](3731-a-read-that-waited-for-the-disk.md) is about that host's disk.

## Where the second went

We logged each read of a real branch of 5M counters, on one thread:

    treetop lab bench --branches 2 --counters 5100000 --rate 3000 --backdate 3h --prelude 15m --seed 990622 \
      --links 2000kbps/200ms --env GOMAXPROCS=1 load,operators=400,analysts=40,rushes=2m,for=4m,stop=57s

| Of 990 ms | ms |
| --- | --- |
| about 50 passes over baselines | 230 |
| finding the slots of 16 prefixes, one after another | 180 |
| loading rows for 39 scans | 150 |
| adding their values up, and raising floors | 170 |
| testing 5M codes for each scan | 80 |
| reports, heads and keys | 180 |

**The wrong guess** was that baselines were the cost. Sharing only those could have gained a tenth. `BenchmarkMix` had hidden the prefixes, which it loads before its first poll.
Over a quarter of the panels have no window at all.

**The roofline.** The panels have two windows and two counters. One pass over the rows is 240 MB, or about 20 ms, and one over a baseline is 4.5 ms. So four scans are about 100 ms, and 39 reports 40 more.
That needs every slot's directory to be known before the question comes.

## Changes

`BenchmarkColdPoll` has that fleet's traffic and panels. These are medians of 15 polls in the processor's time. The builds ran side by side on a busy machine.

| | The first poll, ms | Getting ready, once |
| --- | --- | --- |
| before | 955 | 77 |
| **now** | **225** | 666 |
| without wide directories | 823 | 83 |
| with those kept ready, but no shared scan | 494 | 676 |
| without remembering the baseline's values for a scan's largest slots | 277 | 690 |
| with each scan's list sized for all keys, as it was | 233 | 765 |

- **Wide directories** have a fiftieth of the keys or more, by a sample of 2,000. Upkeep keeps at most 32 ready: their slots, and their tallies of all time. A prefix's first read costs in proportion to its keys, so any other directory is cheap.
- **One scan of a window serves them all.** It divides the slots by their longest wide directory, and a tally is the sum of some parts. It is kept for 15 s, and later panels catch up from the log of changes.
  The first wide directory in a window is scanned alone, so a lone question pays nothing for this.

The second poll takes 40 ms, as before. In the real run the first panels' median wait fell from 1.01 to 0.49 s, on links of 0.2 s. All reads of that minute, with its rush, took 1.5 s of the core and not 2.6.
In `BenchmarkMix`, before the lists were bounded, the first poll fell from 469 to 312 ms, and nothing else moved beyond the noise.

## Costs

- **Memory.** With 400 views and 16 windows, `BenchmarkMemory` peaked at 395 to 398 MB, and at 390 to 393 before. Asking the views again took it to **402 MB, against 393 and a target of 400.**
  A branch that is never asked about a prefix now has the codes too, which are 5 MB.
- A prefix that does not end at a slash, or has over nine tenths of the keys, gains nothing.
- The directories are not ready for up to 11 s after a start or a bulk load.

## What lost

- **Shared scans with deep lists, in the heap** (`dd7044c6`). They took 2 MB each of the tallies' 20 MB, and the branch peaked at 406 MB. A part now lists about 2,000 slots, and at most six scans are kept. The poll is no slower.
- **One mapping with room for deep lists** gained 10 ms, but a kernel that always uses huge pages would have filled its 96 MB.
- **Getting ready during a bulk load** put 12 to 16 MB on that load's peak.
- **Keeping decoded baselines** was not built. Four counters take 43 MB.

## Left

The four shared scans are 60% of what is left, and a scan could take both counters. A first filter still takes 0.27 s, and an outline 0.9 s at the rank of a question's long read.
