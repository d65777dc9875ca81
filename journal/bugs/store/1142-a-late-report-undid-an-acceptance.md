# Bug 1142: a late report undid the acceptance of its loss

**How it showed.** After the fix of [bug 1137](1137-an-old-producer-at-a-new-disk.md), one of six runs of its story, on a loaded machine, ended with every batch delivered and the branch behind for one report. The other five were exact, 9 to 11 s after `accept-loss` where that was timed.

**Found by** the model that made that fix.

**Cause.** A `Flush` can end between its skip and its report. If the loss is accepted then, the report passes for a new loss. So does a shipper's report after any failure in mid-replay. That run left no log, so this cause is inferred; the test below shows that it gives the same end.

**Fix.** A process that has accepted the loss of a producer's batches takes a report of one of them for that loss.

**Test.** `branch.TestALateReportUndoesNoAcceptanceOfItsLoss`.
