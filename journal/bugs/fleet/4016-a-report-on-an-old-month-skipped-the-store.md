# Bug 4016: a report on a month from before the retention skipped the fleet's store

**Found by** a model checking a record of requests against the promises.

**How it showed.** An outdated coordinator refused `top`, but gave last month as `stored`, without a shop that its roster lacked. A shop that was closed for such a month was listed as missing.

**Cause.** No branch is asked about such a month, and only asking read the store and applied closures.

**Fix.** The report confirms the roster, and applies closures, whether or not it asks.

**Test.** `TestAReportFromStoredTotalsAloneNeedsTheFleetsStoreToo`.

**Cost.** One read of the store.
