# Bug 1703: A logger with no inotify missed a run

**How it showed.** A logger that was refused inotify recorded no gap after a pause of under 10 s, in which Varnish could have started, served and stopped.

**Found by** a model listing the known bugs.

**Cause.** It had the same allowance as one that counts Varnish's starts.

**Fix.** Without inotify, it is a gap to look away for longer than the shortest run, 0.5 s, while no known run goes on.

**Test.** `varnish.TestALoggerWithNoInotifyDoubtsEachPauseBetweenRuns`.

**Cost.** On a busy machine that has run out of inotify instances, a restart of Varnish can be a gap. The logger's warning says so.
