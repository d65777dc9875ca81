# What the fixes cost in speed

Each bug's entry has its own cost. This one times them together against `368bc46`, alternately, three times each, on an idle machine of 32 cores. Nothing was tuned.
The later builds also hold the work on speed of entries 170 to 251, so a gain here is not the fixes'. The fleet is small, and nothing was timed at 2,400 branches or with etcd.

```sh
treetop lab bench --branches 100 --counters 20000 --seed 5 --settle 8s first,scope=all,times=2,gap=300ms familiar,times=5,gap=300ms
go test ./internal/branch -run XXX -bench Ingest -benchtime 2s
```

| The range over the runs | `368bc46` | Since | At |
| --- | --- | --- | --- |
| a familiar question: median | 0.64 to 0.68 s | 0.64 to 0.65 s | `c6f6f08` |
| the same: worst | 0.70 s | 0.71 s | |
| a first-time question that uses no memory: median | 2.3 to 2.9 s | 1.9 to 2.2 s | |
| the same: worst | 3.4 s | 2.3 s | |
| the same: rounds by `bytes_saved` | 2 | **3** | |
| intake of TSV, in million updates a second | 0.98, 1.26, 1.28 | **0.96, 1.11, 1.12** | `62e96bb` |
| intake of JSON | 0.64, 0.69, 0.76 | **0.52, 0.53, 0.61** | |
| a core's share for 3,000 updates a second | 3.0 to 4.1% | **3.6 to 4.7%** | |
| memory of 100 branches with 20,000 counters each | 0.88 to 0.92 GB | **1.25 to 1.27 GB** | |

The memory is from runs that also asked under prefixes. Its rise is garbage that is [allowed on purpose](../decisions/scheduling/250-a-poll-and-its-garbage.md), and no leak.
With four such branches under load, each had a live heap of 2.2 to 3.1 MB in both builds. The heap that it held from the system was about 6 MB before and up to 11.8 MB since, and about 6 MB again with `GOGC=25`.
A heap of over 20 MB is collected as before, so the sizes in the guide stand.

## After the testers' finds

The same commands, again alternately and three times each. Only these rows of the output were kept, so the familiar question was not timed again.

| Each run | `368bc46` | `4052514` |
| --- | --- | --- |
| the slower of two first-time questions that may use what upkeep has learned | 1.70, 1.74, 1.75 s | 0.65, 0.68, 0.71 s |
| intake of TSV, in million updates a second | 1.10, 1.12, 1.25 | **0.90, 1.01, 1.16** |
| intake of JSON | 0.50, 0.61, 0.72 | **0.47, 0.49, 0.52** |
| a core's share for 3,000 updates a second | 3.1 to 4.5% | **3.6 to 4.7%** |

## After the last finds

The same commands, alternately and three times each. The host was busier than before, so compare only within this table. A branch now syncs four times for each batch, where it synced twice.

| The range over the runs | `368bc46` | `90f5c3e` |
| --- | --- | --- |
| a familiar question: median | 0.63 to 0.69 s | 0.64 to 0.69 s |
| the same: worst | 0.70 s | **0.76 s** |
| a first-time question that uses no memory: median | 1.7 to 3.1 s | 1.8 to 2.1 s |
| the same: worst | 3.3 s | 2.2 s |
| the same: rounds by `bytes_saved` | 2 | **3** |
| intake of TSV, in million updates a second | 0.76, 0.87, 1.04 | 0.80, 0.83, 0.99 |
| intake of JSON | 0.47, 0.47, 0.55 | 0.46, 0.46, 0.59 |
| a core's share for 3,000 updates a second | 3.5 to 4.7% | **3.9 to 5.6%** |

Those batches have 10,000 and 300 updates. One sender of tiny batches pays far more for the syncs: see [bug 20](../bugs/store/020-an-old-disk-counted-too-soon.md).

## After the eleventh check

The same commands, alternately and three times each. Only these rows of the output were kept, so the familiar question was not timed again.

| Each run | `368bc46` | `e73dd08` |
| --- | --- | --- |
| the slower of two first-time questions that may use what upkeep has learned | 1.76, 1.77, 1.77 s | 0.64, 0.67, 0.72 s |
| intake of TSV, in million updates a second | 1.07, 1.23, 1.30 | **0.97, 0.97, 0.99** |
| intake of JSON | 0.55, 0.64, 0.73 | **0.47, 0.52, 0.55** |
| a core's share for 3,000 updates a second | 2.8 to 4.5% | **3.8 to 5.4%** |

Once more, with the other rows:

| The range over the runs | `368bc46` | `48fa64b` |
| --- | --- | --- |
| a familiar question: median | 0.63 to 0.67 s | 0.64 s |
| the same: worst | 0.70 s | **0.71 s** |
| a first-time question that uses no memory: median | 2.1 to 2.6 s | 1.8 to 2.1 s |
| the same: worst | 3.9 s | 2.1 s |
| the same: rounds by `bytes_saved` | 2 | **3** |
| intake of TSV, in million updates a second | 1.10, 1.16, 1.28 | **0.89, 1.02, 1.03** |
| intake of JSON | 0.58, 0.67, 0.75 | **0.50, 0.54, 0.57** |
| a core's share for 3,000 updates a second | 2.4 to 3.6% | **3.5 to 4.7%** |

## After the twelfth check

The same commands, alternately and three times each. Only these rows of the output were kept, so the familiar question was not timed again. This benchmark of intake keeps no note beside the identity: [bug 20](../bugs/store/020-an-old-disk-counted-too-soon.md) has that cost.

| Each run | `368bc46` | `1541950` |
| --- | --- | --- |
| the slower of two first-time questions that may use what upkeep has learned | 1.72, 1.76, 1.79 s | 0.65, 0.68, 0.70 s |
| intake of TSV, in million updates a second | 0.88, 1.04, 1.28 | **0.83, 0.92, 0.96** |
| intake of JSON | 0.52, 0.55, 0.59 | 0.52, 0.58, 0.60 |
| a core's share for 3,000 updates a second | 2.8 to 4.6% | **4.1 to 4.7%** |
