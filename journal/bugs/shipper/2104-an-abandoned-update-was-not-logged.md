# Bug 2104: an abandoned update was not logged

**How it showed.** A client left nginx during a stale hit. Its background update had fetched 10.6 MB, which were not missed, and 3.9 MB counted as saved, with no mark (`abandoned-update-not-logged`).

**Found by** a model testing the clients and connectors.

**Cause.** nginx ends that subrequest without logging it, as it does [a slice's](1701-an-abandoned-slice-is-not-logged.md).

**Fix.** An update leaves the same note as a slice. A stale hit whose line has one saves nothing, and both counters of bytes are partly counted. A block with its own `proxy_no_cache` is left to that bug.

**Test.** `accesslog.TestAnUpdateThatItsClientLeavesIsDoubted`.
