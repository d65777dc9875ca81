# Bug 1257: a cache out of the shipper's sight (open)

**How it showed.** A shipper that sees only the log, as from a container of its own, gives exact windows without the lines that nginx still buffers, or that Squid's daemon has dropped.

**Found by** a model reproducing the known issues.

**Cause.** The file has the bytes of an idle cache.

**Fix.** None. To count a log as caught up only to its last line would tell for a buffer, but would keep every idle shop's windows incomplete. To learn the delay from late lines would leave the first answer wrong, and be a guess for the rest.

A middle way was built and undone: a log with no known buffer was caught up only to its last line, or to 45 s ago. Every idle log's windows then waited 45 s, which two tests forbid, and a longer flush would still be missed. A follower that the package sets up now sees nginx's processes (1332).

**Test.** `ship.TestABufferOutOfSightHoldsBackCatchingUp`, which is expected to fail. `deploy.TestLinesThatSquidsDaemonDropsLeaveTheBytesOfAQuietReload` has the twin for Squid.

**Cost, and what is left.** Buffered lines count, or mark their window, once they appear. An old worker's lines to a deleted spool are lost in the same way, if the keeper cannot see nginx either and the shipper has restarted.
