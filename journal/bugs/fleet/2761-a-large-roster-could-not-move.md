# Bug 2761: a large roster could not move to the present etcd records

**How it showed.** An upgrade from `713b698` with a stored roster of 814 KiB failed with "request is too large".

**Found by** a model checking our assumptions about etcd.

**Cause.** A compared value counts against etcd's 1.5 MiB for a request, and the move both compares and writes the roster.

**Fix.** Any transaction compares a value of over 32 KiB itself, and sends etcd the revision that it read.

**Test.** `roster.TestALargeRosterOfTheEarliestReleaseMoves`.
