# Bug 2229: nginx's own log is written twice

**How it showed.** The `http` block named `access.log` only after the set-up, and it got 60 lines for 30 requests. The spool's counts were right.

**Found by** a model testing the set-up of spools.

**Cause.** The set-up names the built-in log (2221). That line does not give way to a later one, as the default would.

**What was tried.** No fix was built: as with Squid in 2243, no condition tells of a later log, and the keeper may not write settings. Undoing 2221 would end the site's log, which is worse. The doctor names the log, and a second set-up takes our line out.

**Fix.** With the module the set-up names no `access_log`, so nginx's own rule for its built-in log holds ([2620](../../decisions/shipper/2620-setting-up-nginxs-module.md)).

**Test.** `deploy.TestALogThatNginxIsGivenLaterIsWrittenOnce`, and `TestASetUpGivesNginxNoLog`.
