# Bug 935: a reloading Squid lost a file of its settings

**How it showed.** A test of a second move failed now and then, with Squid gone.

**Found by** the test suite.

**Cause.** Squid lists `conf.d` before it reads each file, and exits if one has gone. A move and `spool remove` deleted ours.

**Fix.** They empty the files, and only a purge deletes them.

**Test.** `deploy.TestAMoveDeletesNoSettingsThatSquidIsAboutToRead`.

**Cost, and what is left.** Two empty files stay.
