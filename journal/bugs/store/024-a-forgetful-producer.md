# Bug 24: a producer that had forgotten its number vouched for a restored branch

**How it showed.** A Go `Producer` that starts from 0 asks the branch for its next number. A restored branch took that batch as proof that the producer had lost nothing.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** The branch could not tell a number that the producer remembered from one that it had been given.

**Fix.** The first batch under a number from the branch has the header `Treetop-Numbering: asked`. If the branch is waiting for that producer, or finds in the same epoch that its disk is old, it stays behind until the loss is accepted.
It also logs the `seq` at which a producer last asked. So after a restart the same holds if the loss may have begun before that.

**Test.** `e2e.TestAProducerThatHasForgottenItsNumberDoesNotVouchForARestoredBranch`, `store.TestAnOldDiskWaitsForEveryProducerThatCanSayHowFarItHadGot`,
`store.TestAProducerThatAskedAnOldDiskNeverVouchesForIt`, `store.TestOnlyAProducerThatMayHaveAskedTheOldDiskNeedsAPerson`.

**Cost.** Such a branch needs `accept-loss` even if the producer had lost nothing. A program avoids that by saving what `Flush` returns. Other producers that ask for their number must send the header themselves.
A gap shows only that the loss began after its producer's last batch, so a producer that asked the healthy disk after that batch costs an acceptance too. Format 5 has a new event and field.
