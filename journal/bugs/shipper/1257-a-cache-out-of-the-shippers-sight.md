# Bug 1257: a cache out of the shipper's sight

**How it showed.** A shipper that sees only the log, as from a container of its own, gives exact windows without the lines that nginx still buffers, or that Squid's daemon has dropped.

**Found by** a model reproducing the known issues.

**Cause.** The file has the bytes of an idle cache.

**Fix.** None. To count a log as caught up only to its last line would tell for a buffer, but would keep every idle shop's windows incomplete. To learn the delay from late lines would leave the first answer wrong, and be a guess for the rest.

A middle way was built and undone: a log with no known buffer was caught up only to its last line, or to 45 s ago. Every idle log's windows then waited 45 s, which two tests forbid, and a longer flush would still be missed. A follower that the package sets up now sees nginx's processes (1332).

**A limit.** No record of ours could tell a buffer from an idle cache. The request is only in the memory of a process that the shipper cannot see, and the setting in a file that it cannot read. Until the flush, all that it could store is the same in both histories. What a flush shows afterwards is kept: the lines count, and mark their window if they are late.

**Test.** `ship.TestABufferOutOfSightIsTheTwinOfAnIdleCache`, in place of a test that demanded a wait of every idle log. `e2e.TestLateLinesAreInNoBoundOfABranchThatIsAway` has the mark. `deploy.TestLinesThatSquidsDaemonDropsLeaveTheBytesOfAQuietReload` has the twin for Squid.

An old worker's lines to a deleted spool are lost in the same way, if the keeper cannot see nginx either and the shipper has restarted.
