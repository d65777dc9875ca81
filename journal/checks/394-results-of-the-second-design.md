# 394. Results of the second design

This was `docs/results.md` at `bae4d86b`, and is kept whole.

No checked answer was wrong. With all branches up, every answer on ordinary traffic was exact, in rushes and under dashboards too.
**The slowest waits still miss their targets, and hard traffic and overload lose questions.** Misses are in bold.

**These results are older than [the fixes of many bugs](../README.md#bugs), which cost some speed and many certain rows, and have not been taken again.**

The figures are of **`1476d9d`**, one run each. The fleet is **2,400 branches × 100,000 counters × 100 updates/s**, a fiftieth of the full fleet's counters, on 16 hosts of 8 cores, with the coordinator on another.
Its links have token buckets, slower ways up and wrong rates. Two dashboards are open, the coordinator starts cold, and every question counts.
The hosts have default network settings, and differ in speed by up to a factor of two. Each runs 150 branches, which adds to the slowest waits.

```sh
treetop lab targets --seed 81 --length 0.5 ordinary rush panels faults overload   # on every host: see benchmarks.md
treetop lab targets --seed 82 --length 0.4 compound scattered                     # on 8 hosts and the coordinator's
```

## Waits

A cell has the median and the worst wait of the answered questions, in seconds, and how many were asked. No class had the 1,000 questions that a p99 needs, so the worst is held against the target. *Small* is k ≤ 100.

| Row | Familiar, small | First-time, small | Familiar, large | First-time, large | Familiar panel | Exact (*99.9%*) |
| --- | --- | --- | --- | --- | --- | --- |
| ordinary, 400 operators | 0.69, **1.4** (542) | 1.0, **9.2** (125) | 0.72, 2.0 (61) | 2.8, **6.9** (16) | 0.83, 1.6 (198) | all |
| *target* | *p99 0.91* | *p99 2.6* | *6.1* | *6.1* | | |
| within a rush | 1.1, **2.3** (296) | 3.7, 9.3 (121) | 2.1, 4.0 (41) | 4.6, 7.2 (11) | 1.8, 2.3 (16) | all |
| *target* | *2* | *15* | *15* | *15* | | |
| four dashboards, 40 operators | 0.70, 1.3 (68) | 1.7, 3.3 (13) | 0.72, 1.4 (11) | 2.4, 2.7 (2) | 1.1, **3.4** (546) | all |
| *target* | | | | | *p99 1.5* | |
| 1% of the branches failing | 0.96, **4.6** (562) | 1.2, 3.1 (123) | 1.0, 3.0 (56) | 2.9, 4.6 (19) | 1.7, 3.7 (221) | **96.6%** of rows certain; 99.99% of healthy branches included |
| *target* | *p99 1.18* | | | | | *98%; 99.9%* |
| ten times too many questions | 1.3, **4.3** (94) | 29, 53 (2,165) | 12, 34 (11) | 19, 41 (265) | 3.4, 4.3 (32) | **93.5%** of those admitted |
| *target* | *2* | | | | | |
| hard traffic: `scattered`¹ | 2.7, 49 (56) | 24, **46** (37) | refused (1) | 44, 46 (9) | 2.5, 50 (261) | **74%** |
| hard traffic: `compound`¹ | 1.8, 47 (44) | 25, **59** (49) | | 6.4, 6.4 (10) | 3.4, 59 (245) | **55%** |
| *target* | | *p99 6* | | | | |

¹ With 300 branches on each host, and the emulator ran late. Most of the lost questions were refused. A dashboard of 12 panels opened in the first seconds.

![The share of questions still waiting, by class](results/hosts.png)

- **Ordinary traffic.** The longest waits come while a new fleet's first dashboards open, whose first polls took up to 11 s. After the first 80 s, the worst first-time waits were 2.8 s for small questions and 3.6 s for large ones.
- **Another seed** (61, at `a1b8919`) was also all exact. Its worst waits were 1.8 s for familiar small questions, 5.2 s for first-time small ones and 7.1 s for large ones. Under four dashboards, panels took 1.0 s at the median and 2.1 s at worst.
- **The new kinds of question,** in that run: familiar ones with a filter, a depth or `widen` had medians of 0.73, 0.67 and 0.69 s beside 0.68 for plain ones, and worst waits of 0.9, 1.9 and 1.0 s beside 1.0. A history took 1.0 s.
- **Panels.** The branches' work for the slowest dashboard [has since been halved](../decisions/scheduling/250-a-poll-and-its-garbage.md), which has not been measured on these hosts.
- **Hard traffic** asks more of the slowest links than they carry: [a dashboard's first poll can need 36 s of their share](../decisions/scheduling/215-packed-reports.md). Simulated with other seeds, `scattered` was 93 to 98% exact and `compound` 78%.
- **Overload** was refused within 0.6 s, but too much was admitted. [Journal 204](204-what-real-hosts-still-miss.md) has what is known of each miss.

## Costs

| What | Target | Measured |
| --- | --- | --- |
| the most of any link over 20 s, in any run above | 50% | 48.0%. [Dead coordinators, or a branch that restarts again and again](../../docs/reference/known-issues.md), can take it to 64% |
| the coordinator's cores | 1.5 | 1.0 on ordinary traffic and 0.8 under dashboards; **1.6** with faults, **1.8** with rushes, **1.7 to 2.1** on hard traffic, **3.3** in overload |
| its memory | 4 GB | 2.6 to 4.0 GB |
| a branch of 5M counters under four dashboards, for two hours (`963f43d`) | 400 MB, 10% of a core, 8 GB written a day | 377 MB, 7.5%, 6.6 GB; [more](../../docs/results/benchmarks.md) |

## Other fleets, at other commits

| Fleet | Commit | Result |
| --- | --- | --- |
| [10,000 branches](../decisions/scheduling/190-ten-thousand-branches.md) × 10,000 counters, 40 operators | `7ef014f` | All exact. Familiar small: median 1.0 s, worst **2.2** (*p99 2*). First-time small: median 1.7 s (*2*). 5.4 GB (*8*). Exact again 13 s after a restart. |
| [144 full-size branches](../decisions/lab/202-a-rehearsal-at-full-size.md), two coordinators, 400 operators | `efd74c9` | No acknowledged batch was lost to a power loss. **1% were refused with all up, and 18% under faults.** Each coordinator then had half of the share, [which has since changed](../decisions/link/240-the-share-follows-the-questions.md). |
| dashboards for 24 simulated hours, 12 branches | `3382503` | A panel's p99 is 1.28 s in the first hour and 1.27 in the last. The scheduler holds 11 MB and then **14**. Beside 40 operators, in an earlier build, it held 31 and then **48**, as their views piled up. |

## Against the last design

[Journal 203](203-old-against-new-again.md) has `4c62676` and `9b11e11` run alternately, three times each, on 160 branches with 400 operators.

| | `4c62676` | `9b11e11` |
| --- | --- | --- |
| behind Linux's token buckets, with dashboards and a rush: exact | 16 to 30% | **96.4 to 99.87%** |
| the same: the most of any link | 109 to 115% | 46% |
| links with one fixed rate, operators alone: the worst familiar small question | 0.92 to 1.0 s | 0.79 to 0.84 s |
| the same: the worst first-time small question | 2.1 to 5.0 s, and one lost | 1.6 to 2.9 s |
| the same: the worst large question | 2.6 to 6.2 s | 2.6 to 3.2 s |

[The first design's results](230-results-of-the-first-design.md) include runs with all 12 billion counters, and the comparisons with TPUT, ClickHouse and Elasticsearch's method.

## Not measured

The present design with 2,400 branches of 5 million counters each, on 1,000 hosts, or on real logs on real hosts. At 16,000 branches the last design **missed** its target:
in [a simulation](../decisions/scheduling/093-waking-less-and-booking-the-port.md), 30% of familiar waits were over 1.2 s.

## One branch at full size

These benchmarks give one branch 5M keys of 80 bytes and the four default counters, with Zipf exponent 0.9. Its files are in the kernel's cache.

```sh
go test ./internal/store -run '^$' -benchtime 1x -timeout 0 -bench 'Dashboards|Operators|ClosedShop' -for 2h
go test ./internal/store -run '^$' -benchtime 1x -timeout 0 -bench 'Intake|Memory|Windows'
GOMAXPROCS=1 go test ./internal/store -run '^$' -benchtime 1x -bench Reads
```

The first three run a real process in real time, from its start, with three hours of baselines behind it and a batch of 3,000 updates each second.
They check the popular keys of each answer whose window has only their own batches. The machine was busy with other work. Targets are in *italics*.

| Benchmark | Commit | Minutes | Peak MB (*400*) | Of a core | Written a day (*8 GB*); with whole pages | Not exact |
| --- | --- | --- | --- | --- | --- | --- |
| `Dashboards`: four of 16 panels, every 30 s | `963f43d` | 120 | 377 | 7.5% (*10%*) | 6.6 GB; 7.3 | none |
| | `9bef76f` | 120 | 398 | 8.4% | 6.6 GB; 7.3 | none |
| `Operators`: the mix and its rushes, with every kind of question | `9bef76f` | 120 | 399 | 4.2% (*5%*) | 7.1 GB; 7.8 | 2, whose plans listed every key |
| | `56dcbfb` | 90 | 386 | 3.3% | 6.6 GB; 7.3 | none |
| `ClosedShop`: the dashboards, and one update a minute | `8f062a8` | 30 | 386 | 2.7% | 37 MB once, and then 25 MB a day | none |

The operators' memory was still creeping up when each run ended, as views were added. A dashboard's first five minutes take 12 to 14% of a core.
These runs are from before the birthmark was [made anew for each batch](../bugs/store/020-an-old-disk-counted-too-soon.md). That adds about 0.3 GB a day in whole pages, which would take the longer run of `Operators` just over its target, and about 5 GB more in ext4's journal.

| Benchmark | Measures | Result |
| --- | --- | --- |
| `Intake` | updates a second over HTTP, on two threads; `-binary` names another release | 857,000 in batches of 5,000, and 1,305,000 with two counters; [against older releases](../decisions/store/104-intake-and-the-old-limit.md) |
| `FirstReads` | a first question with `also`, `last`, a filter or a depth (*1 s*) | at most 0.9 s, also for 200,000 groups or a new filter with a new depth; **1.2** with `also` and `last` on top of those two; **1.6** for a million groups, and **2.7** with all the rest; [each case](../decisions/store/173-first-reads-again.md) |
| `Reads` | plain and windowed reads (*no slower than at `4c62676`*) | familiar 0.4 ms, **0.1 more**; first-time up to 72 ms, and **up to 14 more**; windows **up to 65 more**; [each case](../decisions/store/102-windows-without-memory.md#old-against-new) |
| `Memory` | the peak under abuse | 367 MB in a bulk load, 414 if its bodies have 32 MiB; 443 with 400 views for two coordinators on unlimited links; 493 beside a replay in such bodies |
| `Windows` | the disk after 37 days (*2,000 MB*) | **2,950 MB** of baselines, without those of the last two hours' steps |
