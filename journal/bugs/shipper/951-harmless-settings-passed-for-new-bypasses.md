# Bug 951: harmless settings passed for new bypasses

**How it showed.** After the fix of bug 932, a spool had a gap at each look: after an upgrade with an unlogged health check or `access_log none manager`, under a server whose locations all have the spool, and once a server gained an alias (`bypass-false-gap`, `packaged-bypass-gap`).

**Found by** a model testing the fixes to logs.

**Cause.** Only a set-up of this release accepted a bypass, under all its server's names together. A server was judged without its locations.

**Fix.** Where no set-up has left a list, the keeper lists what has no log at its first look. Any one name of a server identifies it. A server that leaves all requests to its locations is judged by those.

**Test.** `setup.TestWhatWasAlwaysLeftOutIsNoGap`.

**Cost, and what is left.** A block that fetches and logs only elsewhere is still a gap after an upgrade, as its counts are missing. A keeper that may not write to the spool's folder makes its list anew at each start.
