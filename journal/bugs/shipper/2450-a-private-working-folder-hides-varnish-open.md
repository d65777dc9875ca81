# Bug 2450: A private working folder hides Varnish (open)

**How it showed.** Varnish's unit was given `TemporaryFileSystem=/var/lib/varnish`. An exact answer had 5 requests for 35. A tmpfs that the whole machine sees is fine.

**Found by** a model testing the operator's tools.

**Cause.** The keeper compares the paths that Varnish and its logger are given, and one path leads to two folders.

**What was tried.** No fix was built. The keeper may not look through another user's `/proc/PID/root`. It could compare the two tables of mounts, but its own sandbox changes its table, and a mistake there would be a gap without end.

**Test.** `setup.TestAServiceWithAPrivateWorkingFolderIsCutOff`, which is expected to fail.
