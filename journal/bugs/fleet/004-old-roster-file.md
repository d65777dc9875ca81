# Bug 4: a restart put an old roster file back in force

**How it showed.** A branch that had been added over HTTP left the roster at the next start, and exact answers did not list it.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** A file counted as edited if it differed from the one that this coordinator's own disk remembered. That is also true of a file that was sent over HTTP meanwhile, or if the disk is old.

**Fix.** The shared roster record remembers at which version each file was applied, and the digests of earlier rosters. `Ledger.ApplyFile` skips a file that the fleet has had since this coordinator's last one, and a file whose version line is out of date. Both are decided in the same atomic step as the write.

**Test.** `test/e2e/roster_file_restart_test.go`, `roster.TestWhenARosterFileIsApplied`.

**Cost.** SIGHUP refuses a file with an old version line; delete the line to apply it.
