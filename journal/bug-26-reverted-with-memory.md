# Bug 26: a machine that was reverted with its memory hid its loss

**How it showed.** A virtual machine went back to a snapshot that included its memory, so the branch kept its epoch. New anonymous batches paid off the lost ones, and one `(epoch, seq)` named two states.
A producer's gap was taken for its mistake, so its replay counted in the wrong hour.

**Cause.** The store assumed that a process never loses what it has applied itself.

**Fix.** No batch pays for an anonymous one. A tip has a digest of the whole history, which the branch checks at each hello. The Go client and the shipper send `Treetop-Numbering: remembered`, which makes any gap a loss.
A process that finds that it has lost its own batches starts a new epoch and a new run, and connects again.

**Test.** `coordinator/reverted_with_memory_test.go`, `store.TestAProcessThatHasLostItsOwnBatchesStartsAnotherEpoch`.

**Cost.** One more header. Until the branch finds out, its receipts still repeat an `(epoch, seq)`: nothing in the machine shows that it was reverted.
