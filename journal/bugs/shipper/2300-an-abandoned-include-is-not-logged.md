# Bug 2300: an abandoned include is not logged

**How it showed.** A client left a cached page of nginx's while its SSI part was fetched. With an expired part, the origin sent 40 MB, 20 MB were missed and 4 MB counted as saved, with no mark. A background update was alike. With a new part, 33 bytes of 20 MB were missed.

**Found by** a model testing the latest fixes.

**Cause.** nginx does not log that subrequest. [The note of an update](2104-an-abandoned-update-was-not-logged.md) is read only if the page itself was stale, and a miss leaves no note.

**Fix.** One was tried on a real nginx and not adopted. It noted `MISS` and `BYPASS` too, and read the note on any line. That marked all three forms. But an `auth_request` location with no log then left a note too, so ordinary traffic had both counters of bytes partly counted. The two must first be told apart.

**Mended since.** [nginx's module](../../decisions/shipper/2600-counting-inside-nginx.md) sees each subrequest's fetch as it begins.

**Test.** `accesslog.TestAnIncludeThatItsClientLeavesIsCountedOrDoubted`, and `TestAnIncludeThatIsLeftHalfFetchedCounts` for the exact count.
