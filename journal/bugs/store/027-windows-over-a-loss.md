# Bug 27: windows over a loss were exact and false

**How it showed.** In three ways. A disk that had never been told of an accepted loss served the window of the lost batch as empty. So did a restored disk whose loss was over a day older than its backup.
And a replay that went on after `accept-loss` counted as new traffic.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** Only the disk that was told of a loss remembered it. A restore assumed that no loss reached back more than a day before the backup. An acceptance ended the loss at once.

**Fix.** An acceptance starts a new run, so any other disk fails to hold the mark's tip, and loses its windows from where the two [histories](../../../docs/internals/disks.md#lineages) parted. That point also replaces the guess of a day.
The branch remembers which numbers were written off, and a batch under one of them makes the loss last until it arrived.

**Test.** `test/e2e/disks_loss_in_window_test.go`, `e2e.TestARestoreHidesNoLossThatWasAboveTheMark`, `store.TestOnlyAReplaySpoilsWindowsAfterAnAcceptedLoss`.

**Cost.** More windows list the branch as missing. A gap from a producer that the disk does not know spoils all earlier windows, also after a restore. So does a history that shares no run with the disk, as when an empty folder took batches in its place.
A producer that uses written-off numbers for new batches must send `Treetop-New-Batch`, or its windows are lost until it is past them.

**Two more cases.** A copy may be from after a loss, but from before that was found. If a coordinator told it of the repaired history before any gap did, it lost windows only from the time of the copy, and served the lost batch's hour as exact.
A tip now names up to four losses that were found late, in the state and on the wire. Test: `store.TestACopyLearnsOfTheLossesThatItsOriginalFoundLater`.

And written-off numbers excused any gap among them, also when new batches had taken them and been lost in turn. Now they excuse only the gap that was accepted, or that of a producer that has called since the start, with more than [a repeated batch](371-a-repeated-batch-excused-a-gap.md).
Test: `store.TestAnAcceptedLossExcusesNoLaterGapUnderItsNumbers`. A producer that shows a smaller gap after a restart therefore puts the branch behind again.
