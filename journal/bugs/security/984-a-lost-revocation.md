# Bug 984: a replaced machine was counted again after a recovery (open)

**How it showed.** In `replaced-machine-counted-again`, a second join was written off while its machine was off. The first machine then entered an exact answer.

**Found by** a model testing the known bugs.

**Cause.** A stamp did not say what had been lost.

**Fix.** 24 bits of each change's id are now a digest of the newest revocation's serial number. A recovery revokes a join on record that matches a lost stamp. Stamps keep their size, so `4b159d91` still reads them.

**Test.** `roster.TestARecoveryMakesTheLastLostRevocationOfAJoinAgain`.

**Cost, and what is left.** Only the newest of several lost revocations comes back, and only for a machine that joined. The others must still be made again from the audit log. Ids have 40 random bits, not 64. With 2,400 branches, about one recovery in 7,000 revokes an innocent machine, which must join again.
