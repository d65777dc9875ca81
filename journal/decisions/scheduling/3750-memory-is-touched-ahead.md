# 3750. Where an answer's time goes, by cause, and why memory is touched ahead

## The problem

An answer at 2,400 branches takes 140 to 200 ms of the coordinator's cores, and the target is 80. On [the whole fleet](../../checks/3404-the-whole-fleet-on-twice-the-hosts.md) the first 15 s set the p99, and a cold dashboard's panels waited up to 2.4 s for their plans and verdicts.
[3500](3500-batches-and-the-flat-profile.md) found the profile flat by function. Here each sample goes to one cause, and each 15 s is looked at by itself. **The target is still missed.**

## By cause

This is the benchmark's rush on 2,400 stand-ins, seed 990622, with `ba697339`: one run on a crowded host. An answer had 2,240 reads, 1,010 calls, 5,400 packets and 26 MB of garbage.
The floors are those of a prototype with flat rows and real packets, which leaves out loss, timers, marks, plans and upkeep.

| ms an answer | Now | Floor | Share in the last 45 s |
| --- | --- | --- | --- |
| **writing to new objects** | **27** | 1 | **3%** |
| system calls for packets | 20 | 6 | 13% |
| the link's rules; all crypto, with handshakes | 15; 3 | 2 | 9%; 1% |
| shorthand, both ways | 13 | | 9% |
| applying differences; the rest of a reply | 12; 8 | 8 | 9%; 4% |
| under the scheduler's lock | 12 | | 8% |
| plans and surveys; sums and peaks | 12; 9 | 5 for sums | 5%; 6% |
| the collector; allocation | 9; 8 | | 6%; 5% |
| marks; saving | 7; 6 | | 5%; 4% |
| waking goroutines | 5 | | 3% |
| HTTP, of which the snapshots' JSON is 0.6 | 3 | 0.2 | 2% |
| all else | 9 | | 6% |
| **all** | **180** | **21** | |

The first row is all clearing and copying, and the runtime's first marks on a span. It was 27% of the first 30 s of questions, and 3% once the heap had reached its 7.2 GB. So it is not the copying.
On these virtual machines the first write to a gigabyte takes 3.4 s in huge pages and 1.6 s in small ones, and the second 0.03 s. That is 7 ms for a huge page. It falls to whoever allocates next, be that the reader of packets or the holder of the lock.
Memory that the machine has lately used is cheap, so runs in a row hide this. A fresh host pays all of it, in just the seconds that set the p99.

## What was done

One goroutine keeps a megabyte for each branch in memory beyond the heap's end, with `MADV_POPULATE_WRITE`. That is at most a quarter of the limit and a fifth of the host, and only within the huge pages of a fleet of 500 or more.

**It mostly moves work.** The first 2 GB are touched before any question comes, and the rest beside the questions, where nothing waits for it. An idle coordinator is that much larger. One whose heap is full grown gains nothing.

These are three rushes of each build in turn, on a quiet host. Before each run but the first, a file in memory took up 16 GB more, so that it had to use fresh pages. The emulator kept time, and no answer was wrong, refused or lacking.

| Seed 990622 | `ba697339` | `1e929b96` |
| --- | --- | --- |
| **ms an answer** | 174, 169, 182 | **158, 154, 164** |
| writing to new objects, s in all | 26, 27, 25 | 7, 7, 7 |
| **the lock was held, s** | 16.3, 15.6, 17.2 | **12.8, 12.9, 13.5** |
| processor time in the busiest 15 s, s | 36, 33, 31 | 28, 28, 32 |
| planning, of the slowest 1%, s | 2.2, 2.0, 0.6 | 0.6, 0.4, 1.0 |
| p99, s | 2.98, 3.69, 3.31 | 3.30, 3.20, 3.07 |
| the worst, s | 4.55, 4.05, 3.97 | 6.60, 3.71, 3.88 |
| over 2.5 s | 13, 36, 87 | 36, 70, 23 |

About half of the 16 ms is the work that now comes before the questions. The rest may be threads that no longer wait for the same page, which we did not show.
**The waits did not change beyond their noise.** The 6.60 s was a cold panel that spent at most 1 s in the coordinator; we did not find why. Neither 9,600 branches nor real ones were run.

With `--memory 320` and 520 stand-ins it took 299 MB, and 302 before.

Two other ways were not built. Touching all of it at the start would give an idle coordinator 6 GB. A thread of low priority could be kept from a core while it holds the kernel's lock on the process's mappings.

## What lost

**Small questions' plans on all free cores** (`5c6963e6`). They have two of four. This is [3101](3101-what-the-scheduler-adds.md)'s model, with one run each:

| As it is; on all cores | A cold panel's time in the coordinator, median, s | The last panel's wait | p99 of all |
| --- | --- | --- | --- |
| 990622 | 0.16; 0.10 | 4.31; 4.26 | 3.48; 3.42 |
| 990622, with plans three times as dear | 0.71; 0.34 | 4.31; 4.50 | 3.63; 3.63 |
| 770113, likewise | 0.31; 0.17 | 2.84; 2.60 | 2.96; 2.94 |
| 783217, likewise | 0.19; 0.11 | 2.06; 1.97 | 3.18; 2.88 |
| 770113, eight times as dear | 1.28; 1.07 | 5.24; 5.11 | 6.22; 6.16 |
| 990622 as it is, with plans that cost nothing | 0.03 | 3.91 | 3.43 |

We had guessed that a panel's wait for its plan adds to its end. It does not: the slowest link is busy with the earlier panels meanwhile. Twice as many plans would also hold memory at once.

**Profile-guided optimisation,** for the third time, with the profile above. Side by side on a crowded host, once, a read took 89 µs without it and 93 with. Earlier it added 3.5 core-minutes to a cold build, which we did not time again.

## What was weighed, and not built

| Idea | All that it could gain |
| --- | --- |
| the collector's settings | It ran six times in 110 s, and the heap already grows to the limit. Half of it is 3% |
| less garbage | The largest sources are the reports themselves, a quarter. No other has over 4% of the garbage, or 0.5% of the time |
| fewer wakings | A trace of a rush has 2,500 a second, for some 40,000 packets |
| no waiting under the lock | In that trace its holder waited within Go for 0.04 of 3.2 s. Holds of over 20 ms made up 1.4 s, which we take for the kernel giving the core to another thread |
| doing once a round what is done for each branch | The selection's texts, the uptime and the marks' write-offs are 0.4% each |
| looking less often at late rounds' calls | 3% of the lock here, but a fifth where the stand-ins were starved and took 5 s. Each round sizes its calls for a five-hundredth of the time, however many rounds there are |

With a full-grown heap a read takes 59 µs, six times its floor, and no cause has a seventh of that.
