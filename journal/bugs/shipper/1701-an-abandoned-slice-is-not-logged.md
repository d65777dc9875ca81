# Bug 1701: An abandoned slice is not logged

**How it showed.** A client left nginx during the second slice of a miss. The origin had sent 600 kB, and `bytes_missed` was 300 kB with no mark.

**Found by** a model trying leads with real caches.

**Cause.** nginx ends that slice's subrequest without logging it.

**Fix.** In part. nginx reads `proxy_no_cache` at each fetch, and adds ours to any other in the `http` block. Ours is always empty, and notes a subrequest's range. That subrequest's line clears the note, so one that reaches the request's line is an unlogged fetch. It is taken from the saving, and both counters are partly counted, since nginx hangs up on a slice that it may not cache. With 360 clients that left at random, the origin sent 173.1 MB: 137.7 were logged, and 78 notes had just the other 35.4.

A server or location with its own `proxy_no_cache` does not inherit ours. In `treetop/spool.conf` ours would hide an inherited one, and so cache private replies. Such a block has only these rules:

| Rule | Result |
| --- | --- |
| A request fetched a slice, and sent less than its `Content-Length`. | It is marked. |
| No slice was a hit, and more was sent than fetched. | It is marked. |
| `$request_completion` is empty. | Undone: it marked clients that had read everything. |
| Any sliced reply ends early. | Not built: it would mark every seek in a cached video. |

**Mended since.** [nginx's module](../../decisions/shipper/2600-counting-inside-nginx.md) sees each subrequest's fetch as it begins, so the note and its doubts are gone from new lines.

**Test.** `accesslog.TestALeftSliceCountsIfItWasFetched`, `TestASliceThatIsLeftHalfFetchedCounts` and `TestAnUpdateThatItsClientLeavesCounts`, which demand exact counts.

**Cost of the maps.** A site with slices would often have those marks. With 1310 and 1311, a line of nginx's spool takes 1.13 µs, from 1.01 (`BenchmarkRecords`). With the note, a trivial request takes nginx 5.05 to 5.7 µs, from 5.3 to 5.4, in three runs each on a busy machine.
