# Bug 984: a replaced machine was counted again after a recovery

**How it showed.** In `replaced-machine-counted-again`, a second join was written off while its machine was off. The first machine then entered an exact answer.

**Found by** a model testing the known bugs.

**Cause.** A stamp did not say what had been lost.

**What failed.** We first put a digest of the newest revocation in 24 bits of each stamp. That brought back only one revocation, and about one recovery in 7,000 revoked an innocent machine. It is gone.

**Fix.** Each branch keeps *receipts*: every revoked serial number, 64 to a receipt, under a coordinator's seal. It shows any that a coordinator lacks, and the store takes those revocations at once.
A machine that is refused as revoked gets 42 bits of a digest of its serial number in its stamp. The chance that such a stamp matches one of 2,400 innocent machines is 1 in 2 billion.
We first appended the whole number, and a model testing headquarters showed that `4b159d91` then ignored the stamp. It also showed that steady questions kept away the polls that carry receipts; those now go all the same.

**Test.** `roster.TestARecoveryMakesEveryLostRevocationAgainAndNoOther`, and those of `test/e2e/roster_receipts_test.go`.

**Cost, and what is left.** A revocation sends each branch 0.7 to 3 KB more, and a hello has 8 bytes more each way for each receipt. A question takes one more lock, and carries nothing new.
Branches of `4b159d91` keep no receipts, and those under a stolen authority count for nothing. A revocation that no admitted branch, no copy and not the revoked machine has must still be made again by hand.
