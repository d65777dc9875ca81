# Twice as fast as GoAccess

On a busy machine the shipper had read 52,000 lines a second, against GoAccess's 69,000 to 118,000. The aim was twice GoAccess.

Each log has 500,000 lines from a real server's 10,000: *a* with new times, *b* with a Zipf number in each path too, and *c* simply repeated. `treetop ship --once` sent them to a local branch, with `GOMAXPROCS=4`.
GoAccess 1.7 wrote a JSON report with all its panels, so it does more with each line, and syncs nothing. Three alternating runs, with 70 to 250 runnable threads on 32 cores:

| Seconds of CPU; of wall time | a | b | c |
| --- | --- | --- | --- |
| GoAccess | 8.0 to 9.1; 8.2, 14.9, 20.5 | 9.8 to 10.3; 14.3, 14.9, 20.5 | 8.6 to 8.8; 16.1, 16.1, 18.6 |
| before | 3.2 to 4.1; 3.7, 6.0, 10.1 | 5.5 to 6.1; 8.0, 10.5, 11.9 | 4.0 to 4.5; 5.8, 7.3, 9.2 |
| now | 2.1 to 2.4; 2.6, 3.7, 4.2 | 3.3 to 3.6; 4.4, 6.0, 9.4 | 2.6 to 3.6; 3.7, 4.2, **30.7** |

That is three to four times GoAccess by CPU, and 2.5 to 4 by the median wall time. The branch's own CPU is not counted: 1.6 s for *b*. The run of 30.7 s used no more user time than the others, so it waited; we did not find for what.

| Change, on *b* | Share of the CPU before | Wall time, two runs |
| --- | --- | --- |
| none | | 6.6, 6.9 |
| `Batch.Only` copies columns, where it hashed and checked every key again | 11% | |
| a line that has the last one's time is not parsed again | 7% | |
| fields are trimmed by a table, where `strings.Trim` made its set for each | 5% | |
| those three, and `CheckKey` by words | | 5.4, 5.2 |
| and a backlog is read 4 MiB at a time, not 1 | | 4.6, 4.2 |

A chunk costs about ten syncs, between the outbox and the branch, so the last matters more on a slow disk. It also raises the longest line of a followed log to 4 MiB.
We had expected the parser to be nearly all of the time. It was a third.
