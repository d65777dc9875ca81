# Bug 2881: a wrapper script hid Varnish's stop

**How it showed.** With a shell script as the unit's main process, a restart lost a young download with no mark. A run of 781 requests with no logger and no keeper left the answer exact.

**Found by** a model testing the spools of Squid and Varnish.

**Cause.** The stop step refused a main process that was no `varnishd`. systemd then signalled the worker too, which passed for a kill. The script died of that signal, which passed for a `varnishd` that had not begun to serve.

**Fix.** The step looks among the main process's descendants for the parent of a worker, and so goes by no name. It waits for one that is starting, and notes the run's end itself. No signal takes a start back any more.
What is left is a script that turns a killed manager's status into one under 32, in a run that no logger read.

**Test.** Two stories of `deploy.TestARunOfVarnishsUnitIsLoggedOrAGap`, and `varnish.TestOnlyAnExitBeforeAnyWorkerTakesAStartBack`.
