# Bug 1268: two followed logs with the same requests (open)

**How it showed.** A log and its copy, or two logs of one cache, are shipped under two names. Each request counts twice, and the answer is exact.

**Found by** a model reproducing the known issues.

**Cause.** The branch takes two followed logs for two caches.

**Fix.** None. Two caches in a row leave the same lines, so no record tells them apart. To demand `--apart-from` would, as it does beside a spool. But it would stop each shop that follows two logs as the manual says, at its upgrade.

**Test.** `e2e.TestTwoFollowedLogsWithTheSameRequestsCountThemOnce`, which is expected to fail.

**Cost, and what is left.** It takes a person who gives the second shipper a name of its own.
