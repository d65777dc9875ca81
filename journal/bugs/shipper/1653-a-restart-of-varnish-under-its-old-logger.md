# Bug 1653: a restart of Varnish under its old logger was no gap

**How it showed.** `followed-varnish-restarted`: an exact 7,134 for 7,210 requests. The same came of a restart inside a move, of Varnish (`varnish-restarted-mid-move`) or its logger (`logger-restarted-before-cut`).

**Found by** a model testing the package's connectors.

**Cause.** `varnishncsa` outlives Varnish, finds the new ring a moment later, and starts at its end. The follower watched only the logger's process, and a move looked at that only as it began.

**Fix.** A logger is known together with the run that it reads, and a move compares the two again at its end. The gap lasts 3 s beyond the change, while the logger finds the ring.

**Test.** `deploy.TestARestartOfVarnishUnderAFollowedLoggerIsAGap`, `TestARestartOfVarnishInsideAMoveIsAGap` and `ship.TestTheGapOfANewLoggerLastsUntilItCanBeReading`.

**Cost, and what is left.** An idle Varnish's restart is a gap too, for a followed log. With the spool it is none.
