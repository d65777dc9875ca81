# Bug 1650: settings that no look had seen could drop the spool

**How it showed.** `deploy.TestSettingsThatStopNamingTheSpoolAreAGap` once gave an exact answer without 100 requests, on a loaded machine. With the keeper stopped until Squid had restarted, it did so at the first try.

**Found by** the full suite.

**Cause.** The keeper learned of settings outside `/etc` only by seeing a running cache name the spool, and forgot them at its restart. The failed run's keeper had logged nothing, so by inference no look fell in Squid's 6 s. A look listed all processes again for each other cache on the machine. Debian's own paths were known without a look.

**Fix.** Which settings name a spool is noted in an extended attribute of the spool, by the set-up, the keeper or the shipper, whichever knows first. Those of a cache that has moved to other settings are dropped. The test no longer sleeps.

The header was not used, since it has no room. A file beside the spool was not, since only root may write there.

**Test.** `deploy.TestSettingsThatStopNamingTheSpoolBeforeAnyLookAreAGap` and `setup.TestANewWatchKnowsWhichSettingsNamedTheSpool`.

**Cost, and what is left.** A spool made by hand, for settings outside `/etc`, must be seen in use once by its keeper or shipper. On a file system with no such attributes the keeper complains, and remembers only while it runs.
