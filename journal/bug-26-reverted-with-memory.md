# Bug 26: a machine that was reverted with its memory hid its loss

**How it showed.** A virtual machine went back to a snapshot that included its memory, so the branch kept its epoch. New anonymous batches paid off the lost ones, and one `(epoch, seq)` named two states.
A producer's gap was taken for its mistake, so its replay counted in the wrong hour.

**Cause.** The store assumed that a process never loses what it has applied itself.

**Fix.** No batch pays for an anonymous one. A tip has a digest of the whole history, which the branch checks at each hello. The Go client and the shipper send `Treetop-Numbering: remembered`, which makes any gap a loss.
A process that finds that it has lost its own batches starts a new epoch and a new run, and connects again.

**Test.** `coordinator/reverted_with_memory_test.go`, `store.TestAProcessThatHasLostItsOwnBatchesStartsAnotherEpoch`.

**Cost.** One more header. Until the branch finds out, its receipts still repeat an `(epoch, seq)`: nothing in the machine shows that it was reverted.

**A restart before it is told** made the reverted run look like an ordinary old copy, so windows from before the restart were exact without the lost batches.
If the disk has more batches that the other history lacks than came after the point where they seem to part, the loss now begins with the run. Test: `store.TestARestartDoesNotHideWhereARevertedProcessWentBackTo`.

**Still open.** Marks merge two tips of one run by the higher `seq`. So if the machine gets past the lost `seq` under the same numbers, and first meets a coordinator that has not heard of the lost tip, that tip is dropped.
Keeping both until the branch confirms would make a mark grow with each poll at a coordinator that the branch cannot reach, and end in `accept-loss` after a plain cut. Test: `fleet.TestASecondCoordinatorKeepsTheEvidenceOfARevertWithMemory`, which is marked.
