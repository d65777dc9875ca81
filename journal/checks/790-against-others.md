# 790. Against ClickHouse, TPUT and the baseline

[230](230-results-of-the-first-design.md) compared the first design, one question at a time, on small branches. This compares `41b8a02f` on full-size ones, and under load too. That build lacks most of the later work on the coordinator's CPU.

## Method

`scripts/against-others` ran its two sides in turn, three times, on a virtual machine with 32 cores of an AMD EPYC that ran nothing else. Each fleet has 40 branches of 4.9M counters on `fixed` links, and two fleets run at once so that all fits an hour.
Today's lab drives the baseline's nodes as well, so all have the same counts and questions. The load has no windows, panels or analysts, which the others cannot all answer.
Every answer of the three Treetop fleets was checked, and none was wrong. Waits are in seconds. † means that the emulator was over 5 ms late at the p99; the worst was 17 ms. In four runs of six the machine's cores waited 900 to 2,100 s for its host's.

**TPUT's α.** Simulated on seed 300100, by bytes and by requests:

| α | 0.3 | 0.5 | 0.6 | 0.7 | 0.8 | 0.9 | 1 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| wait | 5.4, 7.3 | 4.1, 4.9 | 3.8, 4.4 | 3.9, 4.3 | 3.9, 4.3 | 4.4, 4.5 | 5.2, 5.3 |
| KB for a mean branch | 44, 63 | 28, 38 | 26, 34 | 26, 32 | 28, 33 | 34, 35 | 47, 46 |

So the load has 0.7, which sent the fewest bytes in the real runs too. It also has `wait=1m`: in a rehearsal that gave the baseline 272 exact answers of 473 in place of 72, and made no difference to today's TPUT.

## One question at a time

The top 100, by bytes and by requests:

| | 300101 | 300102 | 300103 | KB for a mean branch |
| --- | --- | --- | --- | --- |
| Treetop, familiar | 0.68, 0.65 | 0.68, 0.64 | 0.68, 0.64 | 0.4–0.8 |
| Treetop, first-time | 1.41, 1.50† | 1.48, 1.46 | 1.42, 1.40 | 11–14 |
| TPUT, α 0.5 | 7.3, 7.7 | 7.8, 8.3 | 7.2, 7.9 | 34–38 |
| 0.7 | 5.9, 6.3 | 6.2, 6.5 | 5.8, 6.4 | 30–33 |
| 0.9 | 5.7, 6.0 | 5.9, 6.4 | 5.6, 6.0 | 33–39 |
| `713b698`, α 0.5 | 12.1, 13.3 | 14.6, 15.8 | 13.3, 14.9† | 67–79 |
| 0.7 | 9.1, 9.8 | 10.6, 11.8 | 9.5, 11.0† | 53–61 |
| 0.9 | 8.8, 8.9 | 12.0, 10.2 | 9.0, 10.0† | 54–63 |
| the top 1,000 by bytes: Treetop | 3.3 | 3.5 | 3.2 | 67–97 |
| TPUT, α 0.7 | 42 | 41 | 40 | 274–288 |
| `713b698`, α 0.7 | 68 | 74 | 73 | 478–503 |

TPUT took half as long again as in the simulation, which gave 26 s for the top 1,000. We did not find out why. Its real questions came soon after its overload, so a rested fleet may be nearer the simulation.

## Under load

| | 300101 | 300102 | 300103 |
| --- | --- | --- | --- |
| questions | 497 | 501 | 466 |
| Treetop, all exact: median, p99, worst | 0.65, 2.10, 3.3 | 0.69, 2.62, 3.9 | 0.64, 1.84, 2.0 |
| TPUT: exact, refused, given up | 180, 150, 167 | 129, 188, 184 | 160, 118, 188† |
| `713b698`: likewise | 78, 325, 94 | 47, 342, 112 | 69, 299, 98† |

## ClickHouse

It is Debian's 18.16.1. Our conda-forge had no server, and its makers' Python package could not be reached. A newer one may need one round trip fewer for a query, which would bring `leaders` below a first-time question of Treetop's.
[75](075-comparing.md) has the links. Hashes are now stored beforehand, and each shard is merged. There are no live updates.

**Exact.** All lists agreed with Treetop's. These ran on a busy shared machine, but each wait is within 5 s of what the slowest link needs for its bytes. So we did not put them under load: one question outlasts it.

| Branches × counters | Treetop | `hashes` | `zstd` | `plain` |
| --- | --- | --- | --- | --- |
| 20 × 100,000; the three seeds | 1.38, 1.45, 1.44 | 78.4, 78.3, 78.5 | 269 on all | 460 on all |
| 2 × 5M; 300104, at `b9bc6fed` | 1.60† | 3,727, for 60 MB a link | | |

**Approximate.** `leaders` adds up each shard's top 1.5k + 10, in 9 KB a link. `recount` takes the top 10k as hashes, and then asks for the true totals of the best, in 24 KB. It was right each time, but cannot know that.

**Our first runs were unfair to it.** `leaders` took 1.8 s on 4 shards, and 5 s on 40, though the links were no busier. Our configuration had four threads, so a subquery waited for the shards' round trips in ten turns.

| | 300101 | 300102 | 300103 |
| --- | --- | --- | --- |
| *5M counters, four threads:* `leaders`; `recount` | 5.4; 7.4 | 5.1; 7.1 | 4.7; 6.6 |
| winners that `leaders` missed; totals too low | 19; 31 | 15; 37 | 13; 32 |
| under load: answered; wrong lists | 343; 256 | 353; 236 | 413; 304 |
| *100,000 counters, a thread for each shard:* `leaders`; `recount` | 1.80; 4.00 | 1.80; 4.09 | 1.78; 3.96 |
| Treetop beside it, first-time | 1.91 | 1.48† | 1.45 |
| missed; too low | 19; 30 | 16; 36 | 13; 32 |
| under load, all answered: median, p99 | 12.2, 42.6 | 26.5, 58.7 | 9.9, 42.0 |
| wrong lists; lists with wrong totals | 268; 335 | 222; 308 | 273; 325 |

The manual quotes the second set, which ran on the shared machine. Its bytes and its misses in the top 100 are as at 5M, and its scans cost next to nothing.

Between the two, one attempt gave each shard 40 threads as well, and ran four fleets at once. At 5M it took 3.4 and 9.7 s, and ran out of open files under load. The three small fleets took 1.8 and 4.0 to 4.1 s, beside Treetop's 1.67, 2.29 and 1.43, and were stopped before their load ended.
The final settings have not run at 5M.

## What it does not show

TPUT's threshold falls as the fleet grows, so 40 branches flatter it. They flatter Treetop too, which [misses its target at 2,400](783-the-whole-fleet-again.md).
