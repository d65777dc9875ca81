# Bug 2301: a killed Varnish's last lines come late

**How it showed.** Varnish's manager and worker got `SIGKILL` during a download, and started 75 s later. Windows that start or end in the outage were incomplete for good. `SIGTERM` does not do that.

**Found by** a model testing the latest fixes.

**Cause.** The logger sees such a run's end only at the next start. It then writes its held fetches and [the line for a cut download](2105-a-stop-drops-what-is-under-way.md), with times from before the kill. By then the shipper has said that it is caught up. For a hit, that line brought this bug, in place of an unmarked loss.

**Fix.** None was built. The one to try writes those lines as soon as the worker is dead. It must do so once, even if the logger restarts, and never for a live worker that it cannot see.

**Test.** `accesslog.TestAKilledVarnishsDownloadIsDoubtedBeforeItsNextStart`, which shows the held line, is expected to fail.

**Fixed.** The logger writes its held lines as soon as the worker has exited. They take the place just beyond the ring's end, in the same append, so no later logger writes them again.
A worker that was never in sight counts as dead only after 5 s with no record, and windows wait meanwhile. One whose ring grows is in another container, and is never taken for dead, so its lines still come late.
To probe the lock on Varnish's `_.pid` would see into containers, but could make a start fail, and was not built. `kill(pid, 0)` took a zombie for alive, so the logger polls a pidfd.
That test now passes, with `deploy.TestAKilledVarnishsHeldLinesAreWrittenOnce` and `varnish.TestAWorkerOutOfSightIsDeadOnlyIfItLogsNothing`.
