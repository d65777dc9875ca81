# Bug 1256: a paused log daemon passed for an idle cache

**How it showed.** `paused-squid-daemon`: a window was exact and empty, while its lines waited before Squid's stopped daemon.

**Found by** a model testing logs.

**Cause.** The end of the file counted as the end of the cache's lines.

**Fix.** A log that Squid's daemon or `varnishncsa` writes is caught up only to the last time at which that process slept, waiting for more. After 10 s the feed names it.

**Test.** `ship.TestALogIsCaughtUpOnlyToWhenItsDaemonWasIdle` and `setup.TestAPausedDaemonIsNotIdle`.

**Cost, and what is left.** A look that finds the process at work delays a window by a second.
