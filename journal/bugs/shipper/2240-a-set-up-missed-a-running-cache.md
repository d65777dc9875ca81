# Bug 2240: a set-up missed a cache that systemd had not started

**How it showed.** Somebody had typed `nginx`. The set-up reloaded nothing and reported success, and 300 requests gave an exact, empty answer (`setup-misses-running-cache`).

**Found by** a model testing the connectors.

**Cause.** It took a cache for stopped if its unit was not active.

**Fix.** It also waits for the spool to be opened if a process has Debian's settings, and so fails with its usual advice. A process in a container, of another build or with other settings does not count.

**Test.** `deploy.TestASetUpFailsBesideACacheThatSystemdDidNotStart`, beside an unrelated instance.

**Cost, and what is left.** The refusal takes 30 s. `spool remove` does not reload such a cache either.
