# Squid's count of requests is its witness

**The problem.** Squid serves on, and says nothing, if it cannot open or write a log, or if `access_log none` comes first. We predicted those losses from its settings, `/proc` and the disk, and each round of tests found another way past that (2241, 2452, 2503, 1253).

**The decision.** Squid counts each request just after it has tried to log it. The keeper asks the manager's `info` page for that count each second, and too few lines are a gap. Settings only say where to ask.

## Where to compare

| Option | Result |
| --- | --- |
| The keeper appends the count to the spool, and the shipper compares | The first plan; not built. A full disk refuses that line just when it matters. An idle shop would sync a line each second. A move, and a spool that was replaced, both take any new line as proof that Squid writes. |
| **The keeper compares, and keeps the state in the header** | Chosen. A loss uses the header's existing record, and vouching uses the lock of Varnish's logger. Whoever frees lines counts them first, so the keeper may be away for any time within a run. |
| `%sn`, Squid's number for each line | Not built. It shows failed writes, but no bypass and no log that never opened. |

Squid writes while it is asked, so the lines at its answer lie between those before and after the question. Only "too few even after" is a loss, and only "enough even before" is proof. A gap is dated from the last proof. Surplus lines are dropped at each question, so they make up for no later loss.

## How to ask

| Option | Result |
| --- | --- |
| `cache_object://` | Gone from Squid 7. |
| A port of our own | Not built. Debian includes `conf.d` before its `http_port`, so ours would become the port in Squid's own URLs. It would also be a new way in. |
| **`GET /squid-internal-mgr/info` with no host, at the site's port** | Chosen. Squid 5.7, 6.13 and 7.7 answer it themselves, at an accelerator's port too. |

Two lines keep the questions out of the count and of every log, so each second costs an idle shop nothing. Under an earlier release's settings they are logged, so the keeper asks every 10 s and the reader ignores them.
The spool's line moved to `00-treetop-spool.conf`, before the site's files. An `access_log none` in those used to be an accepted bypass, and now leaves the spool whole.

## Measured

On a shared machine, with `wrk` for 30 s and a reload or rotation every 0.4 s:

| Squid | Requests | Lines for them | Gaps | A question |
| --- | --- | --- | --- | --- |
| 5.7, one process | 454,508 | 454,508 | 0 | |
| 5.7, two workers | 190,963 | 190,963 | 0 | 1.5 ms |
| 6.13, one process | 369,816 | 369,816 | 0 | 0.5 ms |
| 6.13, two workers | 138,745 | 138,745 | 0 | 1.3 ms |
| 7.7, two workers | 154,560 | 154,560 | 0 | 0.9 ms |

Counting 3,000 lines takes 1.7 ms (`BenchmarkCompare`).

## What failed

- **Squid 5.7 with several workers leaks at each question:** 6 kB in each worker for `info`, and 2 kB for `counters`, `utilization`, `client_list` and `5min`. `no-store` changed nothing. Once a second that is 500 MB a day. One process, and 6.13 and 7.7 with workers, leaked nothing in 10,000 questions. Such a Squid is therefore asked every four minutes, and its branch is not fed for most of that time. Vouching in between would claim what nobody knows.
- The first version took a Squid for down because its process was named `squid-gnutls`, and vouched while 400,000 lines came. Now any line that comes while Squid seems down ends the vouching.
- A spool that is named twice has a surplus, but so has a Squid with `stats_collection deny`, or one that has restarted a worker. So a surplus is no gap. Two neighbouring lines with one request's id are.

## What is left

The count ends with the run. The package asks as Squid starts and stops. Unseen are a loss that begins in the last second of a killed Squid, or while a stopping one finishes its requests, and a run that ends within 20 s of a keeper's absence with no such unit. A longer absence makes that end a gap.
A request that `stats_collection` leaves out has no witness, and its line can hide one lost request of the same second.
