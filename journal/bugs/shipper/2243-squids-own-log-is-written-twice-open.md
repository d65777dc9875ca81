# Bug 2243: Squid's own log is written twice (open)

**How it showed.** After the set-up, a site named `access.log` to give it a format, and each request had two lines in it (`squid-own-log-doubled`). The spool's counts were right.

**Found by** a model testing the connectors.

**Cause.** Squid writes its usual log only while no other is named, so the set-up names it. That line does not give way to a later one, as the default would.

**Tried.** No fix was built. Squid's `if` compares only numbers, and no ACL tells of a later log. The keeper may not write settings. A step in Squid's unit could, but would edit them as root at each start and miss `squid -k reconfigure`. `treetop doctor` now names the log, and a second set-up takes our line out.

**Test.** `deploy.TestALogThatSquidIsGivenLaterIsWrittenOnce` is expected to fail. `deploy.TestASecondSetUpMendsALogThatSquidWritesTwice` shows the way out.

**Cost, and what is left.** The log has double lines until somebody acts.
