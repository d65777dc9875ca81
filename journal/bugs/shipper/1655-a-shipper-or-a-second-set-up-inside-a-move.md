# Bug 1655: a shipper or a second set-up inside a move doubled counts

**How it showed.** `shipper-started-mid-move-doubles` and `two-setups-double` counted requests twice.

**Found by** a model testing the package's connectors.

| Cause | Fix |
| --- | --- |
| A follower knew the move's renamed log only if that was the file which it had last read. After a rotation it followed the new log too. | It also knows a later file that was renamed since its last look. |
| With no renamed log to finish, the spool's shipper dropped its marks and still searched the rotated files. | It does not search then. |
| Two set-ups could overlap. | A set-up or removal holds a lock for its cache. |

**Test.** `ship.TestAFollowerThatStartsInsideAMoveKeepsOffTheNewLog`, `TestAMoveWithNoLastFileReadsNoRotatedOneAgain` and `deploy.TestTwoSetUpsAtOnceCountEachRequestOnce`.
