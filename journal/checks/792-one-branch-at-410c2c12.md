# 792. One branch's results at `410c2c12`

`docs/results.md` had this section until it was written again from new runs. Its other figures are in [692](692-the-whole-fleet.md), [714](714-the-everyday-benchmark-again.md) and [394](394-results-of-the-second-design.md).

The branch has 5 million keys of 80 bytes and four counters, with Zipf exponent 0.9, and takes 3,000 updates a second. Its files are in the kernel's cache. The machine has 32 cores, shared with other work.

```sh
go test ./internal/store -run '^$' -benchtime 1x -timeout 0 -bench 'Dashboards|Operators|ClosedShop' -for 2h
go test ./internal/store -run '^$' -benchtime 1x -timeout 0 -bench 'Intake|Memory|Windows'
GOMAXPROCS=1 go test ./internal/store -run '^$' -benchtime 1x -bench Reads
```

| Benchmark | Measures | Result |
| --- | --- | --- |
| `Dashboards` (`9bef76f`) | four of 16 panels, every 30 s | 398 MB, 8.4% of a core, 6.6 GB written a day |
| `Operators` (`9bef76f`) | the mix and its rushes | 399 MB and still rising, 4.2%, 7.1 GB |
| `Intake` | updates a second over HTTP, on two threads | 857,000 in batches of 5,000 |
| `FirstReads` | a first question with `also`, `last`, a filter or a depth | on a busy machine, 0.15 to 0.45 s for a filter or up to 5,000 groups, and 2.1 s for a million ([each case](../decisions/store/450-searching-keys-as-they-lie.md)) |
| `Reads` | plain reads | 0.4 ms if familiar, and up to 72 ms the first time |
| `Memory` | the peak under abuse | 367 MB in a bulk load; 493 MB beside a replay in bodies of 32 MiB |
| `Windows` | the disk after 37 days | 2,950 MB of baselines |

`-bench LongTail -keys 100000000` has keys of 100 bytes, most of them [on disk](../../docs/internals/format.md#the-tail). These figures are under a memory limit of 600 MB that includes the kernel's cache, on an overloaded machine, with the folder written beforehand ([the method, and worse runs](../decisions/store/442-the-tail-at-full-size.md)).

| At 100 million keys | Result |
| --- | --- |
| resident memory; disk, without a month of baselines | 498 MB; 10 GB, at most |
| ready after a kill | 1.2 to 2.1 s |
| a familiar question; a first-time one | 6 to 43 ms; at most 2.7 s |
| a filter whose winners are on disk | 15 s |
| [a bulk load of all](../decisions/store/671-a-bulk-load.md), with `-memory-mb 600` in place of the limit | 20 minutes and 658 MB; 0.5% of the batches waited over 1 s, and 0.3% got 429 |

At ten times 2.6 million new keys a day, 35 days take about 90 GB and 1 GB of memory, and a first question about 20 s. That is scaled up from `DaysOfNewKeys`.
