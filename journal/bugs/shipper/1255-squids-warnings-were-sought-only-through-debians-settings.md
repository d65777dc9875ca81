# Bug 1255: Squid's warnings were sought only through Debian's settings

**How it showed.** `squid-drops-other-conf`: Squid ran with `-f` and dropped half of 9,010 lines, and the answer was exact.

**Found by** a model testing logs.

**Cause.** The path of `cache.log` came only from `/etc/squid/squid.conf`.

**Fix.** It also comes from the settings of each running Squid that gives the log a daemon.

**Test.** `setup.TestAWarningIsFoundThroughTheSettingsThatSquidStartedFrom`.

**Cost, and what is left.** A follower lists the processes up to twice more each second.
