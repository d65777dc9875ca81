# Bug 1713: A restart waited for a fetch that had passed

**How it showed.** VCL restarted a failed request to a cached page, which saved nothing, with no mark. Either the origin had hung for Varnish's default 60 s, or the shipper was restarted during the download.

**Found by** a model testing the fix of [1311](1311-a-request-of-many-steps-saves-nothing.md). Before that fix such lines were marked.

**Cause.** The parser took an earlier fetch for one that had yet to come, if that began over a minute before the restart, or was left out of its saved memory.

**Fix.** A fetch may precede its restart by an hour. The saved memory has each fetch whose request has yet to end, and stays small because a failed request now takes its fetch out. A fetch is awaited only if it cannot have been forgotten, and otherwise `bytes_saved` is partly counted.

**Test.** `accesslog.TestARestartedRequestIsChargedWithItsEarlierFetchOrDoubted` and `TestErrorsLeaveNothingInTheMemory`. `TestARestartThatVarnishncsaLogsIsPartlyCounted` demands the mark of a real Varnish again.

**Cost.** A restarted hit that began before a new shipper's first line ended is marked if its fetch comes later.
