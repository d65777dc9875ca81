# Keeping the fleet's state

Every reply can raise a mark: 2,400 for each question. Questions must go on while etcd is down. So a question never touches
the store. It reads a ledger in memory, which is saved behind it.

## Records that merge

Each record (roster, revocations, marks, hints) has a merge that gives one result in any order. A write reads the stored
record, merges, and swaps it if it has not changed. That left the store with three operations, so bbolt and etcd share one
test suite. It also gave two things that we had not planned. A wiped etcd is mended by the next full write, once a minute.
And a single coordinator moves to etcd by merging its file in.

## How often, and in what pieces

One key for each branch is 2,400 transactions for each save. One key for all is 147 KB now, and too near etcd's limit of
1.5 MiB at 16,384 branches. We use 64 records. From `go test ./internal/roster -bench SaveMarks -cpu 2`, on a busy machine:

| Marks that moved | bbolt | etcd | Written |
| --- | --- | --- | --- |
| 1 | 0.7 ms | 1.8 ms | 72 B |
| 2,400 | 15 ms | 28 ms | 147 KB |

After a save the ledger rests 1 ms for each mark, and at least 100 ms. There is no setting. A small fleet's marks are saved
almost at once, and a large fleet's every 2.4 s. That is 61 KB/s for each coordinator, or 5 GB a day. etcd keeps all history
unless told not to, and stops at 2 GB, so coordinators compact it themselves.

An answer does not wait for its marks to be saved. That would tie answers to etcd, and narrow only the case in which every
coordinator dies and a disk rolls back within the same 2.4 s.

## The roster file against the stored roster

| Rule at start | What goes wrong |
| --- | --- |
| The file wins | Any restart undoes `treetop roster`. With several coordinators, the stalest file wins. |
| The store wins | Editing the file and restarting silently does nothing. |
| **The file wins if it was edited since this coordinator last read it** | Chosen. A coordinator restored from an old disk may apply its file once more. |

## When a coordinator is ready

A new coordinator has no connections, so its first answers would be right and useless. Waiting for all branches never ends,
since 1% are always out. So it waits until arrivals stop, and longer for branches that its marks say were lately connected.

We got two things wrong at first. Readiness was decided once, but a coordinator that had been paused for 36 s woke up
"ready" and listed all 96 branches as unreachable. It now calls the roll again after a stall. And 2 s of quiet was too
short for a straggler: one restart in two, at 200 branches, became ready with 199. It now gives known branches 4 s.

A question that arrives too early is held instead of refused. `/readyz` says 503 meanwhile, which is what moves a client
that has another coordinator.

With 2,400 branch processes on emulated reference links, on a shared machine:

| Event | Result |
| --- | --- |
| SIGKILL and restart, twice | ready after 8.7 s and 6.0 s, with all 2,400 up; the first answers were exact |
| Paused for 30 s, asked on waking | exact, after 8.0 s |

Choosing a question's branches reads each one's mark and pulse. We hoped for under 1 ms at 2,400. It took 2.3 to 3.3 ms, half
of it in gathering link statistics that it did not need. Without those it takes 1.5 ms (`go test ./internal/fleet -bench
Select`; all on a very busy machine). That is a quarter of 1% of a round, and we left it.
