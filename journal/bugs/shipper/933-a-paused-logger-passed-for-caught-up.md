# Bug 933: a paused logger passed for caught up

**How it showed.** A window was exact without 500 requests (`paused-varnish-logger`), and after an outage lines were marked as late (`logger-outage-spoils-windows`).

**Found by** a model testing the way from a cache's log to an answer.

**Cause.** A held lock was taken for a logger that was up to date.

**Fix.** The logger shows how far it has come, as the length of a lock, and the shipper reports no later time. A field in the header would have cost an idle cache four writes a second.

**Test.** `deploy.TestAPausedLoggerHoldsItsFeedBack`.

**Cost, and what is left.** Two `fcntl` calls for each of the logger's looks.
