# Bug 295: requests outlived their connections

**How it showed.** Two rosters stalled on their way in, and 2,500 more waited behind them with large headers. A coordinator with `--memory 256` reached 582 MiB. It takes the right `admin`.

**Found by** the tester of the fix of [bug 310](../fleet/310-rosters-on-their-way-in.md), which caused it.

**Cause.** The listener closed those connections and took them off its books. But Go's server tells a request of that only once its body has been read, so they waited on.

**Fix.** Closing a connection ends its request, on every route.

**Test.** `httpapi.TestARequestThatWaitsWithItsBodyUnreadEndsWithItsConnection`.

**Cost.** None.
