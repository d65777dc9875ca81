# Two copytruncates within a minute lost a file unseen

**How it showed.** The log was empty, and the shipper was waiting for its branch. `copytruncate` with `rotate 1` ran twice within a minute. The first 40 lines were missing from an exact answer, with no sign.

**Found by** random lives of a shipper beside a real logrotate.

**The cause.** A shipper that had looked within the last minute relied on inotify's count of new live files, and `copytruncate` makes none.

**The fix.** The shipper also counts the copies that are created, beside the log and in the folders that `--rotated` names. If more were made than are left, it judges the files as if it had been away.
Judging them so at every look would raise an alarm at each rotation of an empty log with `rotate 1`.

**Test.** `TestARunningShipperCountsTheCopiesBetweenItsLooks`.

**The cost.** One inotify watch for each such folder. A folder whose name has a wildcard is not watched.

**Tests that are gone.** Commit `540b1430` took out `TestARunningShipperCountsTheCopiesBetweenItsLooks`.
