# Familiar reads come first

The slowest of 2,400 branches ends each round, and in [the whole fleet](../../checks/692-the-whole-fleet.md) 24 shared eight cores. That run saved 1,150 minutes of profiles, from one branch on each host.
A branch took only 4.7% of a core, but in bursts that all branches had at once.

| Of its time | % |
| --- | --- |
| catching tallies up | 30 |
| of which: finding the code of each change's slot, once for each tally | 13 |
| of which: passes over baselines | 11 |
| scans for the next step's windows: 2 s in one burst, each holding the turn to scan | 14 |
| a second scan, since the first had listed too few for its own report | 3.5 |
| first filters and depths | 5.5 |

## Changes

`BenchmarkMix` has 5 million keys, 400 views, and a dashboard of 16 windowed panels, half with `also`. The figures are the processor's time, on one thread of a busy machine.
Changes that move different figures were turned off together, one run each.

| Change | Figure | Without it | With it |
| --- | --- | --- | --- |
| A logged change has its slot's code, and a tally tests 64 at once | a step's updates and upkeep | 4.1 s | 3.1 |
| Work has ranks: short reads, long reads, upkeep | a poll beside two streams of first reads | 188 ms | 78 |
| A rehearsal takes over the slots that the old window remembers | the first poll of a step | 86 ms | 61 |
| A scan lists at least one slot in 2,500 | the same | 87 ms | 61 |
| Only the changes that some tally keeps are looked up in baselines | a poll | 52 ms | 48, which is within the noise |
| The rows have a bit for each slot in each of the last four steps, for 2.5 MB | a dashboard's first poll | 780 ms | 490 |
| | getting ready for a step | 760 ms | 460 |
| Rehearsals rest between scans, for up to 40 s in all | | not timed | |

| Together | Before, two runs | After |
| --- | --- | --- |
| a familiar read, p99 | 2.5 and 3.0 ms | 1.3 |
| a poll | 56 and 58 ms | 49 |
| the first of a step | 145 and 167 ms | 69 |
| a poll beside first reads | 183 and 192 ms | 74 |
| a dashboard's first poll | 755 and 794 ms | 503 |
| a step's updates, upkeep and rehearsals | 6.4 and 6.9 s | 3.6 |

A first filter now skips the blocks of keys that lack a byte of each of its texts. Excluding `/health` took 133 ms, not 307. Texts whose bytes are in every block gain nothing:
`abc` among hexadecimal keys takes 0.32 to 0.36 s, and 16 such texts 0.32 to 0.55. **That still misses 0.2 s.** Fetching and checking 400 MB of keys is 0.1 s of it.

## Left

- A poll is now mostly eight passes over baselines, of 4.5 ms each. It could skip the slots that cannot have reached its threshold, but the histogram would no longer be exact. That was not built.
- A call's reads are answered together, so a familiar one waits for a first one in the same call. Only the scheduler can part them.

## A wrong guess

That every store could list 2,048 slots in a scan. Stores of 500 keys then passed their memory in `TestWholeLives`. The depth now follows what a second scan would cost.
