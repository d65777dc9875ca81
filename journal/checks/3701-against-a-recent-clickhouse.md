# 3701. Against a recent ClickHouse, TPUT and the baseline

[790](790-against-others.md) has the method, and compared with Debian's ClickHouse of 2018. This is `ac72fcdb`, against ClickHouse 26.7.2. **The newer one is no faster here, since the links set its waits.**

## Getting it

Debian still has 18.16.1, and conda-forge only a client. The makers' library, chDB, has the whole engine. Through its connections it cannot listen, but its command line is `clickhouse-local`, which can.
`scripts/chdb/clickhouse-server` runs that. The queries, tables and protocol are a server's.

| What went wrong first | Now |
| --- | --- |
| Its analyser sent a shard the asking server's own database in a subquery | The subquery is gone. It reads the largest rows lazily by itself |
| It ignored the profile, so `plain` once timed out after 300 s | The settings go with each query |
| Opening all tables' connections at once took over 20,000 files, and it stopped. That spoiled three small runs, and probably the three at 5M counters, which stopped at the same step | They are opened a table at a time. It was not run at 5M again |

We first blamed that stop on making tables during queries, which was wrong.

## Treetop, TPUT and the baseline

40 branches of 5M counters, on a host that ran nothing else but a second fleet. ClickHouse stopped while loading, so Treetop had the host to itself during its questions. Waits are in seconds. No answer was wrong.

| | 300101 | 300102 | 300103 |
| --- | --- | --- | --- |
| Treetop: a familiar top 100, by bytes and by requests | 0.64, 0.64 | 0.64, 0.63 | 0.64, 0.64 |
| first-time | 1.43, 1.41 | 2.09, 1.46 | 1.42, 1.39 |
| the top 1,000 | 2.6 | 3.6 | 3.3 |
| under load, all exact: median, p99, worst | 0.63, 2.11, 8.4 | 0.66, 2.29, 4.1 | 0.63, 1.81, 2.5 |
| TPUT at its best α: the top 100; the top 1,000 | | 6.0, 6.4; 41 | |
| under load: exact, refused, given up | | 132, 184, 185 | |
| `713b698` at its best α | | 10.9, 11.1; 75 | |
| under load | | 50, 339, 112 | |

The last two ran on one seed only, between Treetop's first two runs. They are within 4 questions and a second of their figures in 790. The 8.4 s was in a run whose host lost 237 s to neighbours; we did not trace it.

## ClickHouse

These ran on a busy shared machine, with 100,000 counters a shard. Each range is of three askings.

| 40 branches | 300101 | 300102 | 300103 |
| --- | --- | --- | --- |
| `leaders` | 1.89–1.94 | 1.90–1.95 | 1.89–1.93 |
| winners missed; totals too low | 19; 30 | 16; 36 | 13; 32 |
| `recount`, right but unproven | 4.2 | 4.3 | 4.2 |
| `leaders` under load: answered; wrong lists | 497 of 497; 268 | 462 of 501; 209 | 466 of 466; 273 |
| median, p99 | 16, 55 | 32, ∞ | 17, 56 |

| 20 branches, exact | 300101 | 300102 | 300103 |
| --- | --- | --- | --- |
| Treetop, first-time | 1.40 | 1.53 | 1.47 |
| `hashes` | 84 | 84 | 84 |
| `plain` | timed out, as above | 452 | 451 |

Each exact wait is within 3 s of what the slowest link needs for its bytes. We had guessed that a newer one would save a round trip. It does not.
