# Bug 24: a producer that had forgotten its number vouched for a restored branch

**How it showed.** A Go `Producer` that starts from 0 asks the branch for its next number. A restored branch took that batch as proof that the producer had lost nothing.

**Cause.** The branch could not tell a number that the producer remembered from one that it had been given.

**Fix.** The first batch under a number from the branch has the header `Treetop-Numbering: asked`. If the branch is waiting for that producer, or finds in the same epoch that its disk is old, it stays behind until the loss is accepted.

**Test.** `coordinator.TestAProducerThatHasForgottenItsNumberDoesNotVouchForARestoredBranch`, `store.TestAnOldDiskWaitsForEveryProducerThatCanSayHowFarItHadGot`.

**Cost.** Such a branch needs `accept-loss` even if the producer had lost nothing. A program avoids that by saving what `Flush` returns. Other producers that ask for their number must send the header themselves.
