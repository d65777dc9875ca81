# Bug 1659: a move passed a paused logger

**How it showed.** `paused-logger-empty-log`: an exact 30 for 130 requests.

**Found by** a model testing the package's connectors.

**Cause.** With an empty old log, the spool starts at the ring's end. The move assumed that the old `varnishncsa` came that far within a second.

**Fix.** It must be seen idle after that second, or have written a line. Otherwise the move refuses, and the shipper goes on following.

**Test.** `deploy.TestAMoveFromAnEmptyLogLosesNothingThatAPausedLoggerOwes`.
