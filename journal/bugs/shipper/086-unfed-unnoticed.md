# A branch that was not fed, and did not say so

**How it showed.** Answers had no `not_fed` for a dead shipper after a restore, while the branch kept restarting, or if another shipper had the same name. Nor had they for a log that was gone, or in an answer kept for `max_age`.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**The cause.** A backup has no list of feeds, each start gave every feed a new minute, and a feed was only a name. The shipper took a missing log for a quiet one, and an answer asked how the branch was now.

**The fix.** A folder with no list expects the shippers whose batches it waits for. The times of the last reports are kept on disk. A feed is a name and a sender, and a second log is refused the name of one that is running. A log that has existed and is gone is a problem that the shipper reports. Each report of a branch keeps whether it was fed.

**Tests.** `test/e2e/shipper_absence_test.go` and `ship/log_path_gone_test.go`.

**The cost.** One small write, not synced, for each report. After a minute's downtime a branch is `not_fed` until its shipper has caught up and reported. After a restore, a shipper that runs only with `--once` must be retired.

**Tests that are gone.** Commit `540b1430` took out `ship/log_path_gone_test.go`.
