# Bug 425: Squid's `stdio` module still hid a request behind a long URL

**How it showed.** With `access_log stdio:` or no module, each of 20 long URLs took the next request out of an exact answer, with no warning.

**Found by** the tester of the fix of bug 413, who also wrote this fix.

**Cause.** The fixes of bugs 350 and 413 were tried with Squid's `daemon` module. `stdio` writes a zero byte after a cut record, so the next record did not start where they looked.

**Fix.** They pass over that byte.

**Test.** `ship.TestACutRecordMayEndInAZero`. The `syslog` and `tcp` modules were not tried.

**Cost.** None.
