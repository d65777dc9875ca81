# Bug 1307: Three more bypasses were no gap

**How it showed.** The first gave an exact 5 for 305 requests (`static-bypass-unseen`). The others were leads, and tests showed them.

| Case | Cause | Fix |
| --- | --- | --- |
| At a spool made by hand, a location that serves files gets its own log. | Every block that fetches nothing was excused. | Only those of the keeper's first look are. |
| The ACL of an accepted `access_log none` is widened. | The line was known by its text. | It is also known by a sum of its ACLs' definitions. |
| A bypass comes while the keeper is down. | Only the keeper looked. | The shipper looks too, if the spool has a saved list of bypasses. |

**Found by** a model testing the fixes to logs and spools.

**Test.** `setup.TestWhatWasAlwaysLeftOutIsNoGap`, `TestAWiderConditionIsANewBypassOfSquids` and `deploy.TestABypassIsAGapWhileTheKeeperIsDown`. One row of the first had excused a server that later keeps the spool in only one location, and now demands a gap.

**Cost, and what is left.** A narrowed ACL must be accepted again too. The contents of a file that an ACL names are not watched.
