# Work that is done for each branch, when there are 16,384

## The problem

Outside its rounds a coordinator did several things once for every branch: for each question, for each answer, and twice a second. Nobody had measured them above 2,400.
We knew of one from the real hosts. The least that a question waited beyond its job was about 25 ms at 2,400 branches and 90 ms at 10,000.

The largest fleet does not fit one machine as processes, so `TestALargeFleet` gives a real coordinator stand-ins on the reference links: the real link and reports, with no store.
The machine was shared, and its load ran from 20 to 100 on 32 cores. So we trust processor time and counts more than waits.

## Looking at the fleet

Every question copied every branch's state and link figures, and had the scheduler sort them under its lock.
A question needs less: it must see every branch that was up when it arrived. The figures of a link can be a second old.

The fleet now counts changes of state, and flags the branches concerned. A question compares one number, and if it has risen, reads the flagged branches alone.
The look at all links stays, once a second, into a buffer that is kept.

| At 10,000 branches | Before | Now |
| --- | --- | --- |
| for each question | one whole look: 17 ms, and its garbage | nothing, unless a branch has changed |
| the whole look, each second | the same | 17 ms, of which 0.5 ms under the scheduler's lock |
| `Enforce` | 0.074 cores | 0.008 to 0.010 |
| counting clocks | 0.012 cores | 0.004 to 0.008 |
| saving marks | 0.03 cores | 0.03, and the ledger's lock is held only to copy a map |
| polls, without the link's own work | 0.13 cores | 0.14 to 0.15 |

`Enforce` used to look up each certificate twice a second. It now does so only when the roster or the revocations have changed, and sweeps once a second.

**A slow sweep passed for a stall.** One goroutine swept the fleet and also watched for pauses of the process. In our first restart at 10,000 branches a sweep took over 4 s,
so the coordinator held all questions and polled every branch, on top of the load that had slowed it. The watch now has a goroutine that touches no branch.
After a real stall each branch was polled twice, by its own overdue timer and by the watch. The first poll now counts.

**Polls came all at once,** 5 s after each question, since that is when every branch had last answered. We first drew every pause at random from 2.5 to 5 s. That spread them, and
cost 0.19 cores, since an idle fleet was then polled a third more often. Now only the pause after a question or a hello is drawn, over 200 µs for each branch on the roster.
Polls remain the largest steady cost here. Fewer would let marks trail by more than the 5 s that [the limits](../../../docs/internals/fleet-state.md#limits) promise.

## An answer

It is 1.4 MB, and 99% of that is snapshots. Times are in ms, for 16,384 branches.

| | Write | Read | Allocations, both ends |
| --- | --- | --- | --- |
| a map and `encoding/json`, not counting the making of the map | 15.7 | 23.6 | 98,000 |
| a map and the second version of that package | 7.4 | 16.0 | 33,000 |
| **by hand** | **2.0** | **about 6** | **920** |

`BenchmarkAnswer` in `engine` takes 10 ms to write, send and read one over loopback. Methods on the map's type would not have helped: `encoding/json` scans a value twice before it hands it over.
So the snapshots go last, and the client cuts them off before it calls the library. It reads them by hand only if they are laid out just as a coordinator writes them, and otherwise
falls back. A fuzz test holds the two readers equal. The client's `Snapshots` is still a map, which is most of its 4 MB of garbage. Each thousand missing branches add 0.7 ms to write and 2.3 ms to read.

| gzip | Compress, ms | Expand, ms | Size |
| --- | --- | --- | --- |
| level 1 | 4.8 | 5.5 | 330 KB |
| **level 2** | **4.2** | **5.0** | **325 KB** |
| level 5 | 10.8 | 5.7 | 324 KB |

Epochs are random, so no level does better. On loopback compression only costs, and at 1 Gb/s it breaks even. We compress for all other machines all the same. At 22 answers a second
the plain text would be 250 Mb/s, in bursts of a thousand packets, on the port that the branches' replies need. With gzip those answers take 0.14 cores.

## The benchmark

We suspected it of adding seconds, since some waits on real hosts were that far above their jobs. It kept every answer whole until the phase ended: 2.6 MB each at this size, full of pointers,
so that each collection of garbage took a quarter of a second for each thousand answers. It now keeps 0.29 MB without pointers, and makes them in 0.9 ms after the clock has stopped.
The oracle checked 2,000 copies of one answer over 16 remote ledgers in 6 s, with 2.6 GB for all seventeen parts.

That cannot explain 13 s in a run of 51 answers, which were more likely spent waiting for a turn. The old records could not tell. An explanation now has `coordinator_seconds`, and the table has the rest of the wait as `outside ms`.

## People's views

| At 16,384 branches, a quarter of them down | Before | Now |
| --- | --- | --- |
| the console's fleet view | 17,400 elements, 1.0 s; the first screen showed 7 of 48 regions | 3,400, 0.6 s; all regions but the last three |
| a key in its filter | 450 ms | 50 ms |
| an incomplete answer in the console | 18,300 elements, 0.9 s | 2,500, 0.3 s |

The speed mattered less than the picture: the first seven regions were the ones that were down, so the whole fleet looked dead. A cell now stands for up to seven branches of one condition.

We left the rest. At 10,000 branches `/v1/branches` takes 0.1 s and 2.8 MB, and `/metrics` 55 ms and 20 KB. At 16,384 `treetop branches` takes 0.1 s to read the list and 0.1 to 0.4 s to print it.
`treetop top` prints a table in under 1 ms, and JSON in 0.1 s. A short cut for ASCII in the escaping gained nothing there.

**Tests that are gone.** Commit `ea4b2c00` took out `TestALargeFleet`.
