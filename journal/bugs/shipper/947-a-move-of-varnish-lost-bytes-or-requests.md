# Bug 947: a move of Varnish lost bytes or requests

**How it showed.** A miss that was still being sent counted no `bytes_missed` (`varnish-move-loses-fetch`). A move that could not find the old log's last request skipped to the present, with no gap (`varnish-move-loses-place`).

**Found by** a model testing upgraded shops under systemd.

**Cause.** The old log has a miss's bytes in its request's line, and the spool in its fetch's. The two can end on either side of the cut. A request that was not found was taken to mean an idle cache.

**Fix.** A file beside the spool has the cut's time, which made the largest header outgrow its sector. A miss that began before it counts what it was sent, and its fetch is left out. Holding the fetch back for its request would fail for a download that outlasts the ring. A move that passes over any request records a loss.

**Test.** `deploy.TestAMissUnderWayAtAMoveCountsItsBytesOnce` and `TestAMoveThatCannotFindItsPlaceInVarnishsLogIsAGap`.

**Cost, and what is left.** If the ring no longer has the old log's last request, or that log is empty, no cut is noted, and such a miss is still short. A missed ESI page that is under way can count its parts twice.
