# Bug 4156: An unreloaded nginx doubled counts

**Found by** a model following leads about followed logs.

**How it showed.** A second `access_log` line was deleted, nginx refused the reload, and 15 requests counted as an exact 30.

**Cause.** The check read the files, and not what the workers had loaded.

**Fix.** Extra lines now follow the rule for buffers: what was seen holds until all the workers that had it have ended, across restarts of the shipper too. Lines from before that reload are a gap. The first try looked only when a line came, and so made a gap of the first lines after a quiet reload. The check now goes on while the log is idle.

**Test.** `deploy.TestALogThatNginxWritesTwiceIsAGapUntilItsReload`, `ship.TestACauseThatEndsWhileNoLineComesIsAskedAboutThen`.

**Cost.** The settings are parsed once more in 10 s.
