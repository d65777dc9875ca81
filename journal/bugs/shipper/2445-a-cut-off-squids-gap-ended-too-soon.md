# Bug 2445: A cut-off Squid's gap ended too soon

**How it showed.** Squid could not write to its spool, which was a gap. The spool was opened to it with no restart. The gap ended, and an exact answer had 5 requests for 35.

**Found by** a model testing the operator's tools.

**Cause.** The keeper judged the file's present rights, but Squid opens its logs only when it loads its settings.

**Fix.** A load made while Squid is cut off is suspect, like one with a bypass, so the gap lasts until the next.

**Test.** `deploy.TestASquidThatWasCutOffIsAGapUntilItReloads`.

**Cost.** The keeper lists the processes once more after each load of Squid's, and at each glance while it is cut off.
