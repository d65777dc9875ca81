# A branch at full size

A branch has 5M counters and takes 3,000 updates a second. Its own work may add 100 ms to a first-time question and 5 ms to a
familiar one, and it may take 300 MB, in bulk loads and replays too. Two benchmarks in `internal/store` now ask both questions:

```sh
GOMAXPROCS=2 go test ./internal/store -run '^$' -bench Reads -benchtime 1x   # the asks that a branch of a large fleet gets
go test ./internal/store -run '^$' -bench Memory -benchtime 1x               # a real process, and the kernel's record of its peak
```

*[101](101-what-a-step-writes.md) and [102](102-windows-without-memory.md) have the present figures. The budget that is described here is gone.*

Each figure is from one run on 32 shared cores, at a load of 20 to 70. The load was higher for the first runs, so first-time reads are given in CPU time.

## Memory

We knew of 535 MB for one strange body. Measuring the peak, where we had sampled, showed that nearly everything was over.

| Peak resident MB | Before | One budget | And idle pins hold nothing | Now |
| --- | --- | --- | --- | --- |
| a bulk load, 10,000 keys a batch | 340 | 270 | **378** | 277 |
| 3,000 updates a second | 326 | 260 | 267 | 267 |
| and 400 views, a tenth with k = 1,000 | 401 | **380** | 295 | 285 |
| and 16 windows, with an hour of 2 s | 383 | 351 | 283 | 287 |
| a producer's replay at full speed, after those | 419 | 322 | 302 | 290 |
| windows, then a replay in 32 MiB bodies | 575 | 340 | 320 | 290 |
| a bulk load in 32 MiB bodies | 557 | 307 | 301 | 293 |
| a restart that replays such a body | 397 | 272 | 272 | 271 |
| one body of 4.8M new four-byte keys | 545 | 292 | | 289 |
| a restart that replays it | 544 | 277 | | 276 |
| its checkpoint | 658 | 315 | | **314** |

The rows and their index are 195 MB, and the program with its least heap 40. That leaves 65 MB, and there were three reasons why it was not enough.

**Every part had a limit, and nobody had added them up.** Baselines could have 72 MiB, heads and filters 24, bases 16, new keys 48 and the undo log
over 70. Lowering each would have starved a quiet branch's caches for a load that is not happening. So the store has
one budget of 36 MiB. Updates take what they need, and the caches have the rest. The bases keep their own 16 MiB,
since losing one costs a round trip, and losing a cache only some CPU.

**A large batch was in memory five times:** as parsed, as a map of its new keys, as an entry of the log, as keys waiting for a file, and as the garbage
that growing those left. The map is now a table of offsets into the entry. The rest lives outside Go's heap, and each form gives its pages back as the next is
made from it. A large batch that would overdraw the budget waits for the checkpoint under way. We did not build the alternative of spooling batches to disk: the
new keys must be in memory until a checkpoint anyway, and applying would read a file under the store's lock. The log's format and the order of sync and acknowledgement are unchanged.

**Garbage was allowed to equal the live heap.** A branch now collects at a quarter. A limit on the heap would have had the collector spin whenever a flood of connections passed it.

We found two more things when the first attempt stayed over, and had guessed neither. We cannot say how much of its 380 was each:

- *A pin held its selection's filter,* 625 KB for each prefix, until the coordinator freed the pin. Now a read holds it, and a second round builds it again in the rare case that it is gone.
- *A report of very many ceilings,* which a coordinator asks for during a load if the link is fast, was copied into 16-byte pairs before it was packed. That was the 378, and it came in some runs only.

### What it costs

- The caches have 26 to 36 MiB where they had 96. That is about one window's start by both counters and some twenty prefixes, or fifty prefixes. A view
  that has fallen out costs its branch a first-time read, though its question still takes one round. With 400 views in turn that happens to every one, as it did before.
- A snapshot is lost after 450,000 to 630,000 changed rows, not a million: some five minutes of traffic.
- A load in 32 MiB bodies takes 16 to 22 s where it took 9, since parsing no longer overlaps the checkpoint. Peak ingest in ordinary batches is 1.0 to 1.2M updates a second.

Still over: the checkpoint of 4.8M four-byte keys, which needs 20 bytes a key to sort them. Not measured: a restart after a crash between the sync of a large batch
and its witness, which copies that entry, and a branch with a retention, whose questions about all keys always need a baseline.

## Time

| Milliseconds | First-time, before | Now | Familiar, 300 names and 500 ceilings | 4,000 and 5,000, before | Now |
| --- | --- | --- | --- | --- | --- |
| all keys | 4 | 3 | 0.4 | 5.7 | 2.8 |
| a prefix with an 80th of the keys | 8 | 11 | 0.4 | 7.3 | 2.7 |
| a fifth | 29 | 23 | 0.4 | 8.0 | 3.4 |
| every key | 91 | 66 | 0.4 | 7.5 | 2.7 |
| six hours | 276 | **167** | 0.7 | 9.0 | 5.0 |
| a fifth of the keys in those hours, next | 34 | 32 | 0.6 | 9.4 | 4.4 |
| one hour, at the end of a chain of six files | 266 | **248** | 0.5 | 7.7 | 4.8 |
| three past hours | 380 | **380** | 0.8 | 11.2 | **6.6** |

We expected the scan for ceilings to be the cost of a large familiar read. It was the names: most of a fleet's winners are small at any one branch, and each was
looked up alone, with a lock, two allocations and a chain of cache misses. They are now looked up 64 at a time, in [loops that only load](012-largest-values.md).

**A window that the branch has not seen misses its target.** Its edge must be read from up to six files and packed, and the rows scanned twice. Varints without branches and
unpacking by groups gained between nothing and 40% from run to run, and what is left is spread evenly over those steps. It is paid once for each edge and counter, while that stays in the cache.
Reaching 100 ms needs baselines that are stored as they are held in memory, and one scan in place of two. Neither is built.

A watch takes 1.4 ms for each counter, under 0.1% of a core. A survey takes 8 ms for 300 leaders with their keys, and 250 ms for 50,000 leaders and 10,000 keys.

| A familiar read beside | p99, worst before | Now |
| --- | --- | --- |
| surveys | 5.3, 8.4 | 1.1, 3.9 |
| new prefixes | 4.3, 8.7 | 1.9, 2.3 |
| new windows | 7.7, 12.2 | 1.8, 2.7 |
| lists of 100,000 from the same selection | 2.0, 12.7 | 1.3, 7.2 |

The budget first made this worse, up to 80 ms: making room for a baseline dropped the tally of all keys, which the next read had to scan for. That one is now never
dropped. A scan also let no other read of its selection pass, and now does.

With real processes the whole wait, over loopback and with the coordinator's share, agrees:

```sh
treetop lab bench --branches 3 --counters 5000000 --rate 3000 --interval 100ms --links none --settle 2s --hour 30s --today 9h \
  idle,for=20s first,gap=500ms first,k=1000,times=1,gap=500ms familiar,times=10,gap=300ms,scope=all/prefix \
  first,window=today,scope=all/prefix,gap=500ms familiar,window=today,times=10,gap=300ms
```

A first-time top 100 took at most 41 ms, a top 1,000 at most 134, and a new window 380. A familiar one took 4 to 5 ms at the median and 21 at worst.

## A defect of the planner

One run never got an exact answer. Its view had a guess from when the branch was empty. The branch volunteers leaders when its total has doubled, but only once, and
if the query that hears them fails, as we infer that it did, every later one has fewer than k names, and no way to learn more. A guess that knows of fewer than k items now asks for leaders.

## Memory again

We made the benchmark harder: two coordinators that each ask about 400 views, four windows at a time, large bodies beside windows, and a retention.
It also gives the branch the two threads that it chooses for itself. The launcher had given it 32, which cost about 6 MB. The load was 70 to 130.

| Peak resident MB | The first harder run | Now | With a retention |
| --- | --- | --- | --- |
| a bulk load, 10,000 keys a batch | 274 | 282 | 282 |
| 400 views for two coordinators | 281 | 271 | 282 |
| 16 windows, four at a time | **305** | 289 | 285 |
| a producer's replay at full speed | **312** | 287 | 295 |
| a replay in 16 and 32 MiB bodies, beside windows | **311** | 297 | 293 |
| a bulk load in 32 MiB bodies | 294 (before 19) | 292 | |
| one body of 4.8M new keys, and its checkpoint | 291, **316** (before 19) | 270, 284 | |

Of each, 27 MB are the program's own file. A figure varies by 5 to 15 MB from run to run, so the slack in the worst case is thin.

- **Sorting new keys** took 20 bytes a key beside their text, and now takes 10. Consecutive slots are kept as stretches, keys are sorted 4,096 at a time and merged, and
  ranks are found by passes over ranges of slots. Merging key files had not been counted in the budget at all, nor had the second index while it grows. Both now are.
- **Every read of a new window took its memory at once,** however many were under way, and a large batch waited only for a checkpoint. Both now take a megabyte at a time, and
  wait up to 5 s for whatever is older and will end. A reader or a sender that is stalled for longer can still take the branch over.
- **The heap kept what the budget had given up,** while windows took that room outside it. It is now given back at once, and so is the undo log's map, which never shrank.
- With a retention, the questions about all keys held their baselines for good. They now yield like any window.
- That left 302. The last 5 MB are tuning: the budget is 34 MiB, the index 1.4 cells a key, and garbage a tenth of the heap. The times in 19 were measured at a quarter.

A snapshot is now lost after about 400,000 changed rows, or 240,000 if a window is being read. In the replay of large bodies some 25 questions lost theirs, and were answered as incomplete.
Not covered: a single body of millions of new keys into the freed slots of a full-size branch, whose entry of the log alone is 100 MB.
