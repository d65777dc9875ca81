# Bug 4170: Going back lost Squid's requests

**Found by** a model testing the fixes to the caches.

**How it showed.** A Squid shop that went back to 0.3.0 by the guide counted nothing more. It was a gap, but the requests were lost.

**Cause.** [4159](4159-squid-cut-content-types.md) named its wider format `squid3`, which 0.3.0 skips, and going back leaves Squid's settings alone.

**Fix.** The format is `squid2` again, and a label `v=3` gives the widths. 0.3.0 passes over labels that it does not know. The guide's steps now cover 0.3.0, and put back the totals that it can read.

**Test.** `accesslog.TestSquidsSettingsWriteAFormatThatTheLastReleaseReads`. By hand, a packaged shop of each cache and its coordinator went up, ran the setup and went back, and the answer was exact and whole. That fleet had no stored totals yet.

**Cost.** Four bytes a line. 0.3.0 takes an unshipped `cutoff` line for a gap. It lacks totals that were stored after the upgrade, until their shops answer.
