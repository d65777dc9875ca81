# Bounding a missing branch by pieces of its history

## The problem

Only a report on the very window, or the very groups, could bound a branch that was away. With 1% of the branches failing, no answer with a window or a depth had an upper bound or a certain row.
And keeping a missing branch at its newest report took remnants, cutoffs and a file of roofs for each view, which still left it unbounded in four ways ([bug 224](../../bugs/scheduling/224-a-floor-above-every-bound.md)).

## What we chose

[The proof](../../../docs/internals/proof.md#missing-branches) has the rules. There are three parts.

**A recap** gives the `since_seq` of every edge, and roofs of the open step, the last one and all time. So any question has some bound at the newest snapshot that was heard of.
That one fact replaces the remnants: a report can be dropped at no cost but its `seq`. One file of heads is synced before an answer, in place of a file for each view.

- Our first sketch had each reply carry the open step's roof. That is 20 bytes or more on every call. Instead the branch leaves room in the roof, and sends a recap only when that is passed, until a request confirms it. Silence then means that the last one holds, since roofs never fall.
- Reading the open step's table for each reply would need its baseline from the disk. A meter of 4,096 hashed sums, which every increment passes, needs nothing.
- A recap has only five edges if the coordinator can work out the other hundred, which a digest confirms. The same digest voids them all when a clock, a gap or a loss changes any.
- That sketch wanted the history's digest at both ends of each piece, but a branch keeps only its last 16,384. So pieces are tied to their process, and a new process is asked whether it leads through the old one's last known end.

**Outlines** of closed steps, hours and days lie in 46 slots for each branch and counter. The slots bound the disk with no collector. The branch keeps the directories, which would otherwise be 10 KB down for each outline.

**Composition** takes the cheapest cover, by numbers of batches.

## What each part gains

`lab sim --branches 200 --counters 30000 --rate 100 --seed 612 idle,for=17m load,operators=250,analysts=30,first=0.4,rushes=0s,dashboards=1,windowed=0.5,ranges=15m/24h,faults=0.01,for=8m`.
A build for the purpose judged each incomplete answer in each way, so the columns are on the same answers. None was wrong. Cells are % of rows certain.

| | Answers | Recaps, reports and listings alone | With outlines | **And a wider report counts by its 16th item** | If a wider report need not be matched |
| --- | --- | --- | --- | --- | --- |
| small, all time | 471 | 81.8 | 87.2 | **90.2** | 96.2 |
| small, `last=15m` | 435 | 70.6 | 88.6 | **88.6** | 95.2 |
| small, `last=24h` | 109 | 61.8 | 69.1 | **73.1** | 90.0 |
| large, all time | 53 | 54.5 | 58.5 | **85.8** | 95.2 |
| filtered | 19 | 67.6 | 76.1 | **76.7** | 76.8 |
| grouped | 18 | 49.2 | 59.9 | **59.9** | 59.9 |

At first a report on more keys was kept whenever its threshold was the lower. But under a narrow prefix its thousands of ceilings from elsewhere are all rivals. Its 128th item does as well as its 16th, and its 2nd loses 2 points in short windows.

Before and after, with `--counters 50000 --rate 50 --seed 607`, 100 operators, 20 analysts and 6 minutes, before that last change:

| Small questions | Answers | Before | After |
| --- | --- | --- | --- |
| all time | 78 | 86.7 | 93.6 |
| `last=15m` | 40 | no bounds | 79.4 |
| `last=24h` | 57 | no bounds | 97.0 |
| grouped | 15 | no bounds | 85.2 |

As built, on new seeds, one simulated run each, with no wrong answer in 690. Cells are % of small unfiltered questions' rows certain, and the answers. Every row was bounded.

| Fleet | All time | `last=15m` | `last=24h` |
| --- | --- | --- | --- |
| 80 × 5M counters × 3,000 updates/s, one branch failing; seed 4812, `idle,for=12m`, then 150 operators for 4 minutes | 96.4 (40) | 97.5 (46) | 94.1 (18) |
| 2,400 × 10,000 × 20, 1% dying in minutes 8 to 12; seed 4811, then 200 operators for 100 s | 78.6 (80) | 91.5 (20) | 90.6 (38) |
| the next 100 s of that, with the coordinator killed and started again | 84.7 (52) | 80.2 (17) | 74.9 (27) |

No run had both 2,400 branches and full-size ones, nor a window of a week. We did not find out why all time is so much lower at 2,400.
After a kill the next process cannot tell which reports it has lost, so it names more branches at their heads, under a roof.

On real processes, `lab check --hour 12s --links 20000kbps/40ms --seed 4801` kept every promise in 6,835 answers, with kills of branches and coordinators.
`--seed 4802 --coordinators 2 --sequences` had no false bound either. But on a machine that was ten times overloaded, a branch that had been wiped was still behind two minutes after the last fault, and we did not find why.

## Why the aims of 93% and 90% are not always met

Nearly all the doubt is under narrow prefixes, when a newer report on more keys exists. The answer must then name that snapshot ([bug 43](../../bugs/scheduling/043-the-newest-snapshot.md)), and only a roof covers the minutes since the last outline.
That roof is set by the branch's hottest key, wherever it is. The last column above shows what the rule costs: 6 to 17 points. We kept it, since it is a promise.

Not built, and so not measured:

- **Roofs by a key's earlier value.** A key that was small gains little, and the outlines say which keys under a prefix were small. It should help all time and long windows. It cannot help short windows by bytes, where one request for a large cold object passes the cut. A recap would be four times as long.
- **Roofs by directory.** The store's log has no keys, and small directories would pass their roofs with nearly every batch.

Groups are loose wherever a directory is too shallow to say how many groups it has.

## What it costs

- **A slowest link,** in the run of seed 607: 69 KB more up and 12 KB down in 16 idle minutes, which is 0.9% of its share. Such a link sends outlines of at most 12 KB. Under load, the questions' own requests and replies grew by under 1 KB in 6 minutes.
- **The branch:** 32 KB for each counter, 0.1 ms for each call that pins, and one pass over each counter after a start.
- **The coordinator,** at 2,400 branches: up to 12 KB of memory for each, and at most 5.4 GB of disk. The heads are 343 KB, and took 12 ms to encode on a busy machine.
- **A question,** for each missing branch and twelve full outlines: 2 to 8 ms at first, and under 3 ms when asked again (`BenchmarkBound`, on a busy machine). The simulation does not charge that. Depth 4 took 22 ms each time, until groups were made without a map and pieces were kept.
- **Code.** About 800 lines went, and 1,900 came. The deed stays: while the disk takes no change, only etcd can tell the next process that its heads are old.

## What failed

- **A roof that was rounded past 2^50** counted as unknown, so `lab check` found branches with huge keys unbounded 85 times in two runs. A key's roof now stops at the largest value. A sum cannot, so groups can be unbounded there.
- **Naming the end of an outline,** with its edge for a time. The process that sent it need never have been in that state. The record now keeps the last head of each step.
- **A window that ended inside the open step** was taken to be open. Only the simulation serves such an edge, and its oracle caught it.
- **Choosing pieces by threshold alone** took a listing of all time for a window, where both thresholds were 0.
- **Heads without their edges.** A branch that was first heard just before a kill had only five. The heads now keep the last whole recap for two steps.

Of eight false rules that we listed beforehand, seven are mutations of `proof`, and its brute force catches them with 23 others. The eighth, a difference of two ceilings, has a test of its own.
