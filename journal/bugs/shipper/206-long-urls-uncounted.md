# Long URLs were missing from totals

**How it showed.** A request whose key had over 2,048 bytes was skipped, with a warning only in the shipper's own log. Exact totals of its host or folder, and of all traffic, lacked it. A client could hide its traffic by padding its query.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**The cause.** A branch takes no such key, and the shipper took the line for one that it could not understand.

**The fix.** The line counts under the start of its key, followed by `…` and a sum of the whole. The start keeps it with its host and folders, and the sum apart from other objects. To mark the counters as partial would have let any visitor withhold the hit ratio.

**Tests.** `accesslog/key_test.go`.

**The cost.** Such a row is not a URL that can be fetched. The outbox has one more optional rule, so that earlier batches are made again as they were. Lines that were skipped before stay uncounted.
