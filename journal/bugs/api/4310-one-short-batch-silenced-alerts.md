# Bug 4310: one short batch silenced a shop's alerts

**Found by** a model running a fleet from day to day.

**How it showed.** A till sent a batch with only `requests`. The alerts on errors and a full link ended, though what was counted was far over both.

**Cause.** A partly counted counter had no series at all.

**Fix.** Its lower bound has series of its own, `treetop_traffic_least_per_second` and `_least_link_share`, which both alerts also read. The old series keep their meaning.

**Test.** `TestAlertsGoByLowerBoundsWhereABatchLeftACounterOut` and `TestAlertsNameRealSeriesOfBranches`.

**Cost.** Copied rules must be copied again. A hit ratio has no bound then, so its alert stays quiet.
