# Bug 1600: an early shipper left keys out unseen

**How it showed.** Of 1,200 hits of a terabyte each, `368bc46` counted 1,100. After a direct upgrade the answer by `requests` was exact with those.

**Found by** a model following the [leads on logs](../../checks/1270-outcomes-logs.md).

**Cause.** That shipper left out a key's lines, with no mark, if they would take a counter to 2^50. The audit that found them after an upgrade ([185](../shipper/185-lines-of-a-full-counter.md)) went with the shipper's rewrite.

**Fix.** Where a counter is over half full, the store takes an early shipper's batches to lack keys. It judges those from before format 5 once, at its first start. Such a shipper that still runs is refused already. Other producers were told of the refusal.

**Test.** `TestKeysThatAnEarlyShipperLeftOutAreMissingFromNoExactAnswer`, on folders that `368bc46` wrote.

**Cost, and what is left.** One comparison for each batch. A branch with 562 TB of one key is `full` in the windows of those batches, even if nothing was left out.
One refused batch of over 562 TB leaves every counter under half full. That build stored nothing of a refusal, so its folder is that of a log without those lines.
