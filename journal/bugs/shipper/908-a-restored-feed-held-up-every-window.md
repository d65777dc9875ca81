# Bug 908: a restored feed held up every window

**How it showed.** The control of `dead-machine-spoils-all-windows` failed once feeds outlived a restore: with no shipper on the new machine, no old window was exact.

**Found by** a model running all the cases.

**Cause.** No backup says when a shipper last caught up, so the restored feed passed for one that never had.

**Fix.** Until it reports, such a feed is taken to have reached a minute before its newest counted line, as a takeover's gap is.

**Test.** `e2e.TestARestoredBranchAwaitsItsShipperOnlyFromItsLastLine`.

**Cost, and what is left.** This trusts a log to be in order to within a minute.
