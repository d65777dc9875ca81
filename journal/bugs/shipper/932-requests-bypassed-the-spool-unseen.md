# Bug 932: requests bypassed the spool unseen

**How it showed.** Exact answers lacked a site, or took fetched slices for saved (`move-drops-conditional-log`, `nginx-block-bypasses-spool`, `nginx-log-subrequest-off`, `squid-access-log-none`).

**Found by** models testing logs, known issues and the caches.

**Cause.** Bypasses were sought only on demand, only for nginx, and only among unconditional `access_log` lines.

**Fix.** A set-up names each bypass and saves the list beside the spool. The keeper reads the cache's settings at each look, and records a loss while there is one that is not on the list, or they no longer name the spool. A move refuses if a bypassing block writes any request to the followed log.

**Test.** `setup.TestOnlyABypassThatWasNotAcceptedIsFound`, `TestAMoveRefusesEachBlockThatTheFollowedLogCounts`, `deploy.TestABlockThatComesToBypassTheSpoolIsAGap` and `TestALineOfSquidsThatComesToBypassTheSpoolIsAGap`.

**Cost, and what is left.** The keeper sees the files, not what the cache has loaded, so the gap runs from edit to edit and not from reload to reload. If it may not read a file, it only logs that.
