# A shipper takes records over HTTP

Shops that already run Vector, Fluent Bit or OpenTelemetry had to write a file for the shipper to follow. All three send at least once: they repeat a request whose reply was lost, and read lines again after their own crash.

## Where requests go

| Option | Result |
| --- | --- |
| A route at the branch | It would need its own parser, rules and waits, and nothing could mend a restored branch. Not built. |
| Append to a file, and follow that | A second copy of visitors' addresses and tokens on disk, a rotation of our own, and sums that are not committed with the lines. Not built. |
| **Requests are the reader's chunks** | Chosen. The reply waits for the commit that the reader makes anyway, and up to eight requests share one. Unclear lines wait in the outbox like a followed log's. |

OTLP is decoded by the official module's `logs` package, which needs no gRPC gateway. The binary grew by 0.2 MB with the whole feature and the stock formats. Each record becomes a line of JSON, so there is one parser.

## Telling a retry

| Option | Result |
| --- | --- |
| An `Idempotency-Key` alone | None of the three sends one. It is kept for other programs. |
| A sum of the body alone | It misses lines that are read again and batched anew. And two honest requests can be alike, so a repeated body counts once and is a gap. Kept for senders that give nothing better. |
| A sum of each line | Honest lines are often alike. Not built. |
| The highest offset of each file | Rotation restarts it, and Fluent Bit sends out of order. Not built. |
| **A sum of each record that has its offset** | Chosen. The offset has a name of its own, since a log's `offset` may be a page's. A record with no time could recur at one offset after a rotation, so its repeat is a gap. |

Sums have 128 bits. With 64, a shop at 3,000 lines a second would drop a line in silence about once in 500 years, and a fleet several each year.
They lie in two rings, whose lengths are in the outbox's state. Each ring has room for one more commit than it remembers, so a commit that fails overwrites nothing that is needed.
The ring of requests is there because a backlog can pass through the ring of records before a retry comes.

A shipper that has just started, or whose last line is over a minute old, waits 40 s before it says that it has caught up. Otherwise a sender's pause between retries would make its lines late.

What remains: a repeat that is older than both rings counts twice, and so does one with no offset in another body. Lines that a sender drops are unseen. That includes a 401, since a stranger must not be able to cause a gap.

## With the real programs

The Collector 0.165.0 was built from its Go modules, and Fluent Bit 5.2.2 from its source with no optimisation. Vector could not be had: conda-forge's package of that name is a Python library.
100,003 lines, most of them alike, were written over 20 s. A relay dropped a quarter of the replies. The shipper was killed four times, and the collector three times.

| Sender | Requests | Replies lost | Answer |
| --- | --- | --- | --- |
| Collector, protobuf | 1,345 | 345 | exact, and equal for each key |
| Collector, JSON | 1,403 | 400 | the same |
| Collector, with the batches of `deploy/collectors` | 35 | 7 | the same |
| Fluent Bit, JSON lines | 33 | 8 | the same |
| Fluent Bit, an array with dates; it was not killed | 28 | 6 | the same |

## Speed

Two million lines of the combined format, until a coordinator had them all. The fleet, the shipper and the collector shared three cores of a machine whose load was 35 to 40 on 32.

| Input | Seconds | The shipper's CPU seconds | Its peak memory |
| --- | --- | --- | --- |
| A followed file | 7.1, 8.1, 6.0 | 6.5 to 8.2 | 70 MB |
| Plain lines, 10,000 to a request | 8.0, 9.2, 6.8 | 7.3 to 9.2 | 69 MB |
| JSON with offsets, in gzip | 13.9, 13.8, 15.3 | 14.3 to 15.0 | 144 MB |
| Fluent Bit, once | 17 | 16 | 247 MB |
| The Collector, once | 90 | 26 | 140 MB |

The slowest is seven times a shop's 3,000 lines a second, so nothing was tuned.

Fluent Bit sent that backlog out of order, which left its windows incomplete and its totals exact. Two settings failed to mend that.
With `net.max_worker_connections: 1` it retried at random, took over 100 s, and was still out of order. With `storage.max_chunks_up: 1` and a pause it delivered about 200 lines a second.
