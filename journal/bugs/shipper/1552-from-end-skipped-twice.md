# Bug 1552: `--from-end` skipped twice

**How it showed.** A new shipper on a busy log was restarted while its branch was down. The answer was exact, with 5 requests of 505.

**Found by** a model testing logs with real caches.

**Cause.** Its start was saved only with its first chunk, which waited for the fleet's rules. The mend of 892 had brought that wait.

**Fix.** The start is saved as the log is opened.

**Test.** `TestFromEndKeepsItsStartWhileLinesWaitForTheRules`.
