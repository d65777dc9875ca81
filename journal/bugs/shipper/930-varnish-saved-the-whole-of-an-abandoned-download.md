# Bug 930: Varnish saved the whole of an abandoned download

**How it showed.** Ten players read 100 kB each of a cached film of 50 MB, and `bytes_saved` was an exact 500 MB (`varnish-abandoned-download`).

**Found by** a model testing the way from a cache's log to an answer.

**Cause.** Over HTTP/1, Varnish since 6.6 accounts for what it queued for the socket, which for a hit is the whole object.

**Fix.** A failed write leaves a Debug record with the length still queued. The settings turn those records on, and the logger takes that length from the account before `varnishncsa` sees it.

**Test.** `deploy.TestAnAbandonedDownloadSavesOnlyWhatVarnishSent`.

**Cost, and what is left.** Each shop must run the set-up again. Bytes in the kernel's socket buffer count as sent, as at nginx. A followed log of `varnishncsa` has no true figure.
