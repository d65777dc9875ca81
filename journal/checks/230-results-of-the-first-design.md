# Results of the first design

These figures are for commits up to `dc36fe0`, before the catalogue and the scheduler. [Results](../../docs/results/README.md) has the present ones.

At full size, with 12.1 billion counters, 7.2M updates a second and 400 operators, **a familiar question took 0.73 s at the median and 0.98 s at p99**.
The floor is 0.6 s. The first questions on its 20 popular views took 3.1 s at the median and 10.1 s at worst. No checked answer was wrong; a few runs that had plainly failed were stopped unchecked. [The misses](#the-misses) are listed together at the end of the targets.

![The share of questions still waiting, by class](results/waits.png)

Every command is `treetop lab bench` with the flags and phases shown; [benchmarks.md](../../docs/results/benchmarks.md) explains them, the traffic and the check.
These runs used an earlier `load`, with a warm-up and no k over 100, and a `burst` phase: see [journal 49](../decisions/lab/049-the-operators-mix.md).
With all branches up, an incomplete answer counts as an infinite wait. A p99 is given only from 1,000 questions, asked on a faster schedule.

| Setting | Fleet | Machines |
| --- | --- | --- |
| **full size** | 2,400 × 5.04M counters × 3,000 updates/s, `mixed`, two coordinators and etcd: `--counters 5100000 --rate 3000 --interval 100ms` | 200 two-core VMs with 12 branches each, and 8-core VMs for the coordinators, joined by tunnels. Some VMs were 3.6 times slower than others. The coordinators' hosts had [the larger buffers and queue](../../docs/internals/link.md), which were probably much of the last gain |
| **one machine** | 2,400 processes × 100,000 counters × 100 updates/s, one coordinator: `--interval 5s` | 32 cores, so 75 branches to a core; often with other work on 4 to 8 of them. In most first-time runs with k = 1,000, and some others, the emulator ran 6 to 20 ms late at p99 |

Both have the `fixed` links, with 0.1% loss unless a row says more.

## Against the baseline

The baseline, commit `713b698`, is classic TPUT. Old and new ran alternately on a quiet machine, one question at a time, on `mixed` by bytes, with a new seed for each pair.

| Seed | `713b698`: `tput,alpha=0.5` | `4f2c573`: `first`, median of 3 | `familiar`, median of 5 |
| --- | --- | --- | --- |
| 101 | 57.5 s | 1.91 s | 0.66 s |
| 102 | 45.1 s | 1.90 s | 0.66 s |
| 103 | 65.8 s, and incomplete | 1.91 s | 0.67 s |

At `713b698` the emulator fell up to 1.3 s behind in bursts. [With a later lab](../decisions/planning/002-baseline.md) the same plan took 59.0 s.

## First-time questions

One machine, `--shape S first,times=1 first,k=1000,times=1,scope=all`: eight questions at k = 100 (both counters, with and without `prefix` and `where`) and two at k = 1,000.

| Shape | Median | Worst | k = 1,000 | Most on a 128 Kb/s link | Own time, worst | TPUT by bytes: α = 0.5, best α | Commit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| *target* | *3.5 s; `shared` 2.2* | *5 s* | *10 s* | *25 KB* | *300 ms* | | |
| `shared` | 1.79 | 2.03 | 4.3, 4.7 | 13.4 | 61 | 23.7, 13.7 | `76d30e4` |
| `mixed` | 1.95 | 2.27 | 5.8 to 6.6 | 14.7 | 89 | 59.0, 33.9 | `76d30e4`, `4f2c573` |
| `drifting` | 1.90 | 2.71 | 6.1, 6.2 | 13.3 | 69 | 56.6 | `fc2c8de` |
| `lopsided` | 1.93 | 2.32 | 5.2, 5.6 | 12.3 | 112 | 117.7, 57.6 | `76d30e4` |
| `lopsided`, the run in [lopsided.csv](results/lopsided.csv): six questions at k = 100 | 1.98 | 2.66 | 6.0, 6.9 | 13.0 | | | not recorded |
| `buried` | 2.73 | 3.64 | 6.8, 9.3 | 18.5, and once **36.8** | 128 | 88.4, 67.8 | `76d30e4` |
| `disjoint` | 2.40 | 3.89 | 7.0, 8.7 | 20.5 | 157 | 92.6, 69.1 | `6a5d8a9`, `7458e2f` |
| `mixed`, **full size**, 12 among 400 operators | 1.75 | 3.37 | | | 89 | | `76d30e4` |
| the same run, the first question on each of its 20 popular views (`warm-up` in [full-size.csv](results/full-size.csv)) | 3.13 | **10.1** | | | | | `76d30e4` |
| full size, 8 one at a time, begun 10 s after faults were lifted; one lacked 4 returning branches | 2.3 | **6.7** | 6.6, 7.1 | 23 | | | `6bc5864` |
| the same, on earlier code | 3.2 | 4.8 | | 23 | 157 | | `10b16d5` |

The whole-fleet question by bytes was 36 times faster than TPUT on `disjoint`, and 61 times on `lopsided` (target: 20; against its best α, 27 and 30). Those are separate runs with other seeds.
Worse runs, before the last changes to the plan and the deadlines: on `disjoint`, 4.5 s and 34 KB at k = 100, and twice an incomplete k = 1,000 after 12 and 16 s.

On `flat` the answer came back `over_budget` in 1.7 s, quoting 538 s. With 20,000 counters it quoted 109 s after 7 s; given `wait=4m` it was exact in 98 s and three rounds, with 3.7 GB at the coordinator.

![The bytes of one question on one of the slowest links, by shape](results/bytes.png)

## Familiar questions

| Run | Phase | Asked | Median | p99 | In one round | Exact | Commit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| *target* | | | *0.8 s* | *1.2 s; 2 s with 400 operators, drift, loss or bursts* | *99%* | *99.5%* | |
| **full size** | `load,operators=400,first=0.01` | 1,013 | **0.73** | **0.98** | 100% | 99.8% | `76d30e4` |
| the same, before [the faults at the coordinator's own link](../decisions/scheduling/071-the-coordinators-own-link.md) were all mended | | 1,014 | 0.91 | infinite | 99.5% | 94.5% | about `c4e301c` |
| `disjoint` | `load,operators=400,first=0` | 1,010 | 0.71 | **1.85** | 100% | 100% | `7458e2f` |
| the same, before [a fix](../decisions/proof/005-familiar.md) | | 1,010 | 0.70 | 1.78 | 94.2% | 100% | `6a5d8a9` |
| `drifting` | `load,speed=12,first=0` | 1,010 | 0.67 | 1.39 | **96.1%** | 100% | `fc2c8de` |
| `mixed`, 1% loss | `load,speed=12,first=0.02,loss=0.01` | 1,013 | 0.71 | 1.13 | 100% | 99.9% | `76d30e4` |
| `mixed`, 40 in 10 s | `burst` | 120 | 0.74 | worst 1.32 | 100% | 100% | `76d30e4` |
| `shared` | `load,speed=12,first=0` | 80 | 0.67 | worst 1.06 | 100% | 100% | `76d30e4` |
| `lopsided` | likewise | 81 | 0.71 | worst 1.12 | 100% | 100% | `76d30e4` |
| `buried` | likewise | 76 | **0.82** | worst **1.48** | 100% | 100% | `76d30e4` |
| `mixed`, `--age 15m --wrong-rates 0.05` | likewise | 159 | 0.72 | worst 1.12 | 100% | 100% | `76d30e4` |
| `mixed`, `--hour 1m --today 9h` | `load,window=today,speed=12,first=0` | 141 | 0.68 | worst 1.04 | 100% | 100% | `f0fef82` |

First-time questions about `today` took 2.0 to 2.7 s. After the hour struck (`hour`), `today` took 0.68 s, the new hour 2.7 s and the last hour 4.6 s (target: 5 s).
Questions with no window were not timed before and after windows were added, since the store had them from the start.

| What | Target | Measured |
| --- | --- | --- |
| a 128 Kb/s link at the reference load, up and down (`load`) | 5% on `mixed`, 10% on any | full size 3.1%, 2.5%; `disjoint` on one machine 1.1%, 1.0% |
| with no view in use (`idle`) | 1% | 0.6%, 0.5%. For up to a minute after a bulk load, as much as 13% |
| with 400 operators | 25% | full size 7.1%, 4.3%; `disjoint` 4.4%, 5.7% |
| an answer within `max_age` | 50 ms | 11 ms; the worst of 53 took 16 ms |
| a coordinator at the reference load | 2 cores, 8 GB | full size 0.70 cores, 2.5 GB; `disjoint` on one machine 0.73 cores, 4.4 GB |

## When things fail

1% of the branches killed, paused, cut off or slowed at all times (`faults=0.01,only=kill/pause/cut/slow,first=0.02`), on `mixed`:

| | Familiar: median, p99, worst | First-time: median, worst | Healthy branches included | Familiar rows certain; median gap | First-time rows certain; gap |
| --- | --- | --- | --- | --- | --- |
| *target* | *p99 1.5 s* | *p99 6 s* | *99.9%* | *95%; 1%* | |
| full size, 400 operators, 1,015 and 25 asked, `6bc5864` | 0.83, **2.52**, 12.5 s | 2.3, **6.5** s | 99.99% | 100%; 0 | 48%; 1.8% |
| one machine, `speed=16`, 1,004 and 26 asked, `afa2506` | 0.96, **2.61**, 8.3 s | 2.3, 4.0 s | 99.99% | 100%; 0 | 41%; 1.3% |
| the same seed after [a fix to deadlines](../decisions/scheduling/006-deadlines.md), `5b474af`; not repeated at full size | 0.77, **2.10**, 4.5 s | 1.7, 4.9 s | 100% | 100%; 0 | 41%; 1.3% |

The first three events below were run at full size with 300 operators, twice: with the coordinators at `6bc5864`, and earlier at about `c4e301c`. [The journal](073-the-full-fleet.md) has more.

| Event | Measured |
| --- | --- |
| a region of 50 is cut off | median 0.8 s, worst 1.7 s. The earlier run: 4.6 s, with all 50 listed and every row certain |
| five hosts with 60 branches lose power | all 2,725,576 acknowledged batches were there. Familiar questions waited up to **4.1 s** as they came back. The earlier run: nothing lost, and waits of 30 s |
| a coordinator is killed | no question failed, and the 57 asked from 2 s later were exact within 1.26 s (target: 1.5 s within 30 s). The earlier run: **waits of 6 to 15 s for 30 s**, and one slow link at **51.6%** over 20 s |
| a coordinator restarts | 2,400 branches are back in 6 to 9 s (target: 30 s) |
| branches return after a long absence | 96 branches, `--age 20m`, two cut off for 200 s, in which counters grow as day-old ones do in about 4 hours. The 79 questions after their return took 0.65 s at worst. A real absence of hours was not run |
| [the check of the promises](../../docs/reference/promises.md) | 10,034 answers under 2,021 faults, then 5,381 under 1,550, and on the final code 1,543 under 264: no promise broken |

## A branch

5M counters with 80-byte keys, one run on a quiet machine at `24636db`: `go test ./internal/store -run '^$' -bench 'Targets|Windows|Branch' -benchtime 1x -timeout 30m`.

| What | Target | Measured |
| --- | --- | --- |
| resident memory under load and questions ([a later run](../decisions/store/018-a-branch-at-full-size.md), with `-bench Memory`) | 300 MB | under 300 MB in loads, replays and restarts, and with windows; **314 MB** after a 32 MiB body of 4.8M new keys |
| disk | 700 MB, not growing | 523, then 516 MB |
| 3,000 updates/s in 10 batches | 5% of a core | 3.1% |
| 3,000 single-update requests a second | sustained | yes, at 97% of a core |
| acknowledgement p99 | a bare fsync's + 10 ms | 3.3 ms, against 0.8 |
| peak ingest, synced | 500,000/s | 1,368,000/s |
| from a kill to ready | 5 s | 1.3 s, with its files in the page cache |
| the 50,000 largest; under a new prefix of 1M keys | 20 ms; 100 ms | 4.1 ms; 41 ms |
| 64 snapshots for 30 s | 30 MB more | 8 MB |
| windows | 100 MB and 2 GB more | within the 300 MB above, and 1.7 GB |
| power loss at every file operation; real SIGKILL | 10,000 crashes | 21,306, and 100: nothing lost or doubled |

## Growth

One coordinator on 8 cores, and branches with 20,000 counters on 14 other VMs, at `76d30e4`: `--branches N --counters 20400 --rate 12 first,scope=all load,for=120s load,operators=400,first=0,for=60s`.

| Branches | First-time | Familiar with 400 operators: median, worst | Coordinator with 40 operators, and with 400 |
| --- | --- | --- | --- |
| 600 | 1.7 to 2.3 s | 0.64, 0.79 s | 0.3 and 0.8 cores, 0.4 GB |
| 2,400 | 1.8 to 1.9 s | 0.69, 0.92 s | 0.6 and 1.8 cores, 1.3 GB |
| 5,000 | 2.2 to 2.3 s | 0.98, 2.5 s | 1.3 and 3.4 cores, 2.7 GB |
| 7,500 | 3.1 s, and **two of four incomplete** | did not finish; 0.98, 1.2 s with 40 | 1.5 cores with 40, 3.7 GB |
| 10,000 | **no exact answer**: 21 to 49% of the branches were late | not reached | 4 cores and 3 GB in the first-time questions |

What gives way first is the coordinator's one socket, which cannot take in the replies.

![Waits and the coordinator's cost as the fleet grows](results/growth.png)

On 31 VMs, waits through the emulator were from 9% shorter to 17% longer than with [the hosts' own networks slowed](../decisions/lab/070-emulator-against-real-links.md).

## The misses

- **The goals.** Familiar p99 is 0.98 s, not 0.75 s. First-time questions on `buried` and `disjoint` take up to 3.9 s, not 2.5 s, and up to 2.71 s on `drifting` and 2.66 s on `lopsided`.
- **The first questions on the popular views, at full size,** took 3.1 s at the median and 10.1 s at worst, and four of the 20 were over the target of 5 s.
  They are asked before the clock starts, so they are in neither the familiar figures nor those of the 12 first-time questions.
- **Familiar questions on `drifting`** took one round 96.1% of the time, not 99%.
- **Familiar questions on `disjoint` and `buried`** miss 1.2 s at ten times the reference load on one machine, which runs out of cores when several come at once.
- **One first-time question on `buried`** moved 36.8 KB on a slow link, background work included.
- **Losing a coordinator** once took a link past its half, to 51.6%. It did not recur, but the cause is not mended.
- **First-time questions at full size** took 5.9 and 6.7 s just after faults were lifted, each waiting for one branch.
- **With 1% failing,** the familiar p99 is 2.1 to 2.5 s, not 1.5 s, and one first-time question of 25 took 6.5 s.
- **7,500 or 10,000 branches** are too many for one coordinator.
- **`flat` at full size cannot be made exact.** It would take about 5 hours, `wait` is at most an hour, and a branch drops a snapshot after about half a million changed rows.
- **Loss in bursts** (1%, three at a time) drops 65 of 240,000 simulated calls, so about half of the answers would be incomplete. [Links](../../docs/internals/link.md) have two smaller misses.
- **Overload of the links** by first-time questions makes the coordinator slow before it makes it refuse.
- **A window that a full-size branch has not seen** costs it 170 to 380 ms, against a target of 100.
- **Not measured:** shapes other than `mixed` at full size, a p99 for first-time questions, and windows at full size.

## Against ClickHouse

ClickHouse is exact, and gets there by shipping every group. We gave it and Treetop the same counts on the same
`fixed` links, and asked each for the top 100 by `bytes_saved`. All answers agreed. Each cell has the wait, and the
bytes on a mean link, both ways.

| Shape, branches × counters | Treetop, first-time (3 runs) | ClickHouse, LZ4 | ClickHouse, zstd | ClickHouse, hashes and zstd |
| --- | --- | --- | --- | --- |
| `mixed`, 240 × 100,698 | **2.9–3.0 s**, 32–37 KB | 488 s, 7,342 KB | 290 s, 4,266 KB | 93 s, 1,207 KB |
| `mixed`, 24 × 10,000 | **2.4–2.7 s**, 23–26 KB | 48 s, 733 KB | 29 s, 432 KB | 11 s, 131 KB |
| `flat`, 24 × 10,000 | **4.6–5.1 s**, 87–163 KB | 47 s, 718 KB | 28 s, 418 KB | 11 s, 121 KB |
| `mixed`, 2 × 5,094,003, links not slowed | 20 KB (1 run) | 371,135 KB | 217,233 KB | 60,763 KB |
| *Extrapolated, not run: the last row's bytes at 128 Kb/s* | | *6.4 hours* | *3.8 hours* | *63 minutes* |

```
treetop lab compare clickhouse --branches 240                      # 17 minutes
treetop lab compare clickhouse --counters 10000                    # and with --shape flat
treetop lab compare clickhouse --branches 2 --counters 5100000 --rate 3000 --unshaped --times 1
```

ClickHouse's cost grows with the counters, and Treetop's hardly does, unless the traffic is flat. There little can be
pruned, and Treetop sends about as much as ClickHouse does at its best.

- **What ran.** Debian's ClickHouse 18.16.1, from 2018, with a `Distributed` table that has a shard for each branch. One server holds the shards, each in
  its own database behind its own link, and a second server asks. Newer versions were not tried.
- **The three ways.** LZ4 is a plain `GROUP BY key ORDER BY total DESC LIMIT 100` with the default compression. zstd changes one setting.
  The last groups by a 64-bit hash and then fetches the winners' keys, so it is exact unless two hashes collide. Our keys
  are 80-byte URLs with much that is random; keys that compress better would help the first two ways.
- **The links favour ClickHouse.** Its TCP goes through a relay with each branch's rate and delay, and 52 bytes of headers a segment.
  The relay leaves out loss, slow start and acknowledgements, the connections are open beforehand, and nothing is encrypted. Treetop pays for
  0.1% loss, its acknowledgements, heartbeats and encryption.
- **The machine.** Everything shared four cores of a busy machine, at commit bb72a63. At 240 shards ClickHouse waited 18 to 26 s longer than its slowest link
  needed, which faster servers would shorten. In that run Treetop's emulator did not keep time (95 ms late at p99), which lengthened its waits.
- **What was scaled down.** A tenth of the branches at most, and no live updates, so that both hold the same counts. Treetop's familiar questions
  would be unfairly cheap without updates, so it is asked only first-time ones. Like ClickHouse, it is told to wait for every branch.

## Against the one-round method

Elasticsearch's terms aggregation asks each shard for its top 1.5*k* + 10 and adds up what comes back. That takes one round,
and its documentation says that it can be wrong. **This is a reimplementation of that rule, not a run of Elasticsearch.**

Each shape has 2,400 branches × 101,000 counters and two seeds. For each *k* there are 24 questions: by both counters, over all keys and under five prefixes.
A list is wrong if it has a key whose true total is below the true *k*th; order and ties are forgiven.

| Shape | Wrong lists, *k* = 10 | Wrong totals, *k* = 10 | Wrong lists, *k* = 100 | Wrong totals, *k* = 100 | Wrong keys in 100: mean, worst | Most missing from a total |
| --- | --- | --- | --- | --- | --- | --- |
| `shared` | 1 of 24 | 24 | 8 | 24 | 0.3, 1 | 21% |
| `mixed` | 14 | 24 | 24 | 24 | 23, 38 | 62% |
| `buried` | 7 | 2 | 17 | 4 | 1.3, 4 | 65% |
| `disjoint` | 0 | 0 | 0 | 0 | 0, 0 | 0 |
| `lopsided` | 15 | 24 | 24 | 24 | 22, 32 | 62% |
| `drifting` | 16 | 24 | 24 | 24 | 22, 35 | 54% |
| `flat` | 24 | 24 | 24 | 24 | 89, 99 | 98% |

```
treetop lab compare one-round      # 12 minutes of one core; the same numbers every time
```

One round is always right when no key is at two branches. When all branches like the same things, its list is nearly right
and its totals are low. When they differ, as in `mixed`, over a fifth of its top 100 does not belong there. A larger
`shard_size` would lower these errors at the cost of bytes; we measured only the default.
