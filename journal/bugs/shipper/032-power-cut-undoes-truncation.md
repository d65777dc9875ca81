# A power cut that undoes a truncation

**How it showed.** After `copytruncate` and a power cut, the whole log counted twice. After `--from-end` and a power cut, the shipper doubted its log.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**The cause.** The outbox was synced and the log was not. The outbox then said that the lines had left the live file, so when they came back they passed for new ones.

**The fix.** The shipper syncs the live file and its folder before it records a rotation, and a file before it records a skip.

**Tests.** `ship/power_cut_unsynced_log_test.go`.

**The cost.** Two syncs for each rotation.

**Tests that are gone.** Commit `540b1430` took out `ship/power_cut_unsynced_log_test.go`.
