# A neighbouring log's rotated files counted twice

**How it showed.** With logrotate's `extension .log`, the shipper of `access.log` read `access-8080.1.log` and `access-8080-20270106.log`, which another shipper had counted.

**Found by** a check of the connectors against a real logrotate.

**The cause.** Any four digits with more after them passed for a date.

**The fix.** A date before the extension must start with six digits, or with a year from 2000 to 2069 and then two to four digits. A replay still looks in the other files, since earlier batches may have been made of them.

**Tests.** `TestANeighboursRotatedFilesAreNotRead`, `TestABatchOfANeighboursFileCanStillBeReplayed`.

**The cost.** A date such as `access-0106-12.log` now needs `--rotated`. So, as before, does a log whose neighbour has just the name that rotation would give, such as `access.log.8080`. Lines that have counted twice stay so.

**Tests that are gone.** Commit `540b1430` took out `TestABatchOfANeighboursFileCanStillBeReplayed`.
