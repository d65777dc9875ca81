# Bug 903: lines moved to another window unmarked

**How it showed.** `slow-log-backlog` and `lines-over-a-slow-boot` gave exact, empty windows.

**Found by** a model testing the store.

**Cause.** Slow times marked only the period that they claimed. Lines from before a boot were corrected with that boot's clock.

**Fix.** Lines older than their shipper's last catching up mark all the time since. Lines from before the boot are placed at their own time, which a correction then widens; if the error is known already, both readings are marked.

**Test.** `store.TestABacklogWithSlowTimesMarksAllOfItsOutage` and `TestLinesFromBeforeABootDoNotMoveUnmarkedWithItsClock`.

**Cost, and what is left.** Two more readings of a clock for each batch of a log.
