# Bug 26: a machine that was reverted with its memory hid its loss

**How it showed.** A virtual machine went back to a snapshot that included its memory, so the branch kept its epoch. New anonymous batches paid off the lost ones, and one `(epoch, seq)` named two states.
A producer's gap was taken for its mistake, so its replay counted in the wrong hour.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** The store assumed that a process never loses what it has applied itself.

**Fix.** No batch pays for an anonymous one. A tip has a digest of the whole history, which the branch checks at each hello. The Go client and the shipper send `Treetop-Numbering: remembered`, which makes any gap a loss.
A process that finds that it has lost its own batches starts a new epoch and a new run, and connects again.

**Test.** `test/e2e/disks_revert_test.go`, `store.TestAProcessThatHasLostItsOwnBatchesStartsAnotherEpoch`.

**Cost.** One more header. Until the branch finds out, its receipts still repeat an `(epoch, seq)`: nothing in the machine shows that it was reverted.

**A restart before it is told** made the reverted run look like an ordinary old copy, so windows from before the restart were exact without the lost batches.
If the disk has more batches that the other history lacks than came after the point where they seem to part, the loss now begins with the run. Test: `store.TestARestartDoesNotHideWhereARevertedProcessWentBackTo`.

**A second coordinator dropped the evidence.** Marks merged two tips of one run by the higher `seq`. If the machine got past the lost `seq` under the same numbers, and first met a coordinator that had not heard of the lost tip, that tip was dropped.
Keeping every tip until the branch confirms it would make a mark grow with each poll. But a revert ends the machine's connections, so it can only come before a hello.
Each hello now starts a *stretch* with a new id, which all of the branch's connections report. Tips of one stretch merge by `seq`, so coordinators that stay connected still keep one tip between them.
A tip of another stretch stays until the branch has said that it holds it. A coordinator that is cut off may gather such tips. If it has more than eight it merges the oldest by `seq`, as before, so a cut never ends in `accept-loss`.
Tests: `e2e.TestMarksThatMergeKeepTheEvidenceOfARevertWithMemory`, `fleet.TestASecondCoordinatorKeepsTheEvidenceOfARevertWithMemory`, `lineage/tips_test.go`.

That adds an id and about three earlier ones to each stored mark, and 6 bytes to a hello. A mark is written once more after each new connection. An ordinary poll is no longer than it was.
