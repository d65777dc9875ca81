# A flood of URLs

**How it showed.** At 20 million keys a branch refused every batch with a new key, so the shipper stopped for all keys.

**The cause.** Batches go in order, and a full branch had no way to take part of one.

**The fix.** [A full branch](170-a-full-branch.md) counts the keys that it has, and the rest under `(other)`. Nothing is held back, the sum stays true, and every answer that holds such a batch says that its counters are partly counted. The guide now gives the key limit that fits its 640 MB.

**Tests.** `coordinator/flood_of_urls_test.go`, which fills a branch to the real limit, and `TestAFloodOfNewURLsDoesNotStopTheShipper`.

**The cost.** A URL that is new to a full branch loses its name, however popular it becomes. The answer's status is still `exact`, and only `partly_counted` and the row `(other)` show it.
