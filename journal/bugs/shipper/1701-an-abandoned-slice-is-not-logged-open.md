# Bug 1701: An abandoned slice is not logged (open)

**How it showed.** A client left nginx during the second slice of a miss. The origin had sent 600 kB, and `bytes_missed` was 300 kB with no mark.

**Found by** a model trying leads with real caches.

**Cause.** nginx ends that slice's subrequest without logging it.

**Fix.** In part. If a request has fetched a slice and sends less than its `Content-Length`, `bytes_missed` is partly counted. `$request_completion` alone was tried first, and marked clients that had read everything. If all earlier slices were hits, nothing shows whether the last one was. A mark there would follow every seek in a cached video, so up to one slice is still missing, and what was sent of it counts as saved. A client that reads all of a range can leave before its last slice is fetched, too. That is marked only if no slice was a hit, and more was sent than fetched (`TestSlicesThatSendMoreThanTheyFetchedAreDoubted`).

**Test.** `accesslog.TestTheSliceThatAClientLeavesIsCountedOrDoubted`, whose case "after cached slices alone" is expected to fail, as is `TestTheLastSliceOfAWholeRangeIsCountedOrDoubted`.

**Cost.** A site with slices will often have that mark. With 1310 and 1311, a line of nginx's spool takes 1.13 µs, from 1.01 (`BenchmarkRecords`). The three further maps in nginx were not timed.
