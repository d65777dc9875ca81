# Bug 902: a buffered log passed for caught up

**How it showed.** `buffered-log-exact-window`: with `flush=5m`, a window was exact and empty.

**Found by** a model testing logs.

**Cause.** The end of the file counted as the end of the cache's lines.

**Fix.** The shipper reads nginx's settings, and reports a time that is earlier by the flush. To wait for a later line instead would keep every idle shop incomplete.

**Test.** `ship.TestABufferedLogIsCaughtUpOnlyToItsLastFlush` and `setup.TestLogDelayIsThatOfTheLogsOwnBuffer`.

**Cost, and what is left.** The settings are read every 10 s. A flush of a minute or more keeps the branch `not_fed`, and with no flush its windows are incomplete. A buffer is not seen if the settings are hidden, or give the path with a variable or relative to the prefix.
