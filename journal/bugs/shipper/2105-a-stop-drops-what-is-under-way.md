# Bug 2105: a cache's stop drops what is under way

**How it showed.** `systemctl restart` cut a download after 20 MB, at nginx and at Varnish, and it counted nothing (`restart-drops-downloads`). Ten clients of nginx had whole stale replies whose updates still ran, and the answer was an exact 10 for 20 requests (`restart-drops-served-requests`).

**Found by** a model testing the clients and connectors.

**Cause.** Both caches log a request at its end, and nginx only after its update's. A worker that is told to exit logs none of them.

**Fix.** For Varnish only. A session's own record shows each request's start. If a run ends with one from before its last ping, which comes every 3 s, the logger adds a line that leaves every built-in counter partly counted. That also marks the last request of an idle connection of HTTP/2, which Varnish had not logged 3 s later. A younger request is still missed. At first only the bytes were marked, and a model testing that fix got an exact 10 for 11 requests.
A younger request may even have been served whole, since Varnish replies before it logs. A model testing the access logs lost four so, with no mark, at clean restarts on a starved machine.
We tried a build that marks a request of any age. In 20 restarts under 37,000 small hits it lost none and marked none, so that run showed nothing. It was not adopted: a busy shop nearly always has some request under way, so most of its restarts would be marked, and more of its kills would meet [bug 2301](2301-a-killed-varnishs-last-lines-come-late.md). That is reasoned, and was not measured.

Two ways were tried on a real nginx with a slow download, and neither was adopted.

| Tried | Result |
| --- | --- |
| `worker_shutdown_timeout 2s` | The download was logged with its bytes. But a reload then cut it off too, which changes what the site serves. |
| The error log as a witness | After `SIGQUIT` and then `SIGTERM`, as systemd sends them, it had `open socket #6 left in connection`. After `SIGTERM` alone it had nothing. |

A third was [built whole](2105-a-gap-at-a-forced-stop.patch), and run on the package under systemd. A drop-in for nginx's unit records a gap if a worker outlasts the stop's 5 s.

| What happened | Answer |
| --- | --- |
| Both cases, and a download that a reboot cuts | a gap |
| Idle restarts, an idle keep-alive connection, or a download that ends within the stop or outlasts a reload | exact |
| A restart with a connection that has sent nothing | a needless gap |

Browsers open such connections in advance. So a busy shop's reboot could often leave the whole fleet's totals incomplete until somebody ran `accept-loss`, and a reboot must need nobody. We judged that worse than the bug, and left it out. The error log's alert names only an open socket too, so a keeper that reads it was not built.

**Test.** `accesslog.TestOnlyAStopOfVarnishThatCutsOffADownloadIsDoubted`. What is left has `accesslog.TestAServedRequestThatNginxsStopCutsOffIsCountedOrDoubted`, which is expected to fail.

**Cost.** The logger keeps an entry for each open request and session, which was not timed. A restart of a busy Varnish will often mark `requests` too.

**Fixed for Varnish.** Its unit [hangs up before the stop](../../decisions/shipper/2660-varnish-finishes-its-log.md), so the worker logs all that was under way. A stop in good order that still cuts off a request is now marked at any age.
The tests are `accesslog.TestTheStopStepHasVarnishLogWhatIsUnderWay`, `TestTheStopStepLosesNoReplyUnderLoadAndSparesAnotherVarnish` and `TestAStopWithNoStepMarksEvenARequestThatHasJustBegun`.
