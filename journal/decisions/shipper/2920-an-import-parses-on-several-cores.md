# An import parses a file on several cores

An import must refuse an unclear layout before it counts anything, so since [2680](2680-a-layout-is-declared-or-recognised.md) it parses each file twice. A profile put one pass over 500,000 lines at 2.2 s on one core, with no function above a tenth of that by itself. The two passes were nearly all of the import's 4.9 s.

| Option | Result |
| --- | --- |
| Keep the first pass's lines for the second | Not built. Memory would grow with the files. |
| Check each part of a file with a new parser | Not built. A visitor's run at a part's start would refuse a file that a shipper reads. |
| **Read eight chunks from the state before the first, and keep a result only if that state held** | Chosen, for both passes. The records and the verdict are those of one parser, so batches do not depend on the cores. |

The state is `Parser.Layout` and the doubted lines that are not yet outnumbered. A chunk that changes the doubts, or that starts from a changed state, is read again in turn. `TestChunksThatAreReadAtOnceGiveWhatTheyWouldInTurn` holds that against one parser on 300 random logs.

Seconds for three alternating runs, with `GOMAXPROCS=5` on a busy machine:

| | `e805e1da` | Before | After |
| --- | --- | --- | --- |
| `import`, 500,000 lines | 2.10, 2.19, 2.22 | 4.97, 4.96, 4.89 | 1.96, 2.00, 2.01 |
| Its processor time | 2.6–2.7 | 5.6–5.7 | 6.4–6.5 |
| `import`, 100 lines | 0.07 | 0.07–0.09 | 0.07–0.10 |
| `ship --once`, 500,000 lines | 3.21, 2.85, 2.92 | 3.29, 3.12, 3.80 | 3.99, 4.50, 2.98 |
| Its processor time | 2.6–2.8 | 3.0–3.3 | 2.9–3.1 |

The gain is in time, not in work, so one core gains nothing. Nor does Varnish's own log, whose lines are dated by those before them. A shipper parses each line once, and was not changed.
