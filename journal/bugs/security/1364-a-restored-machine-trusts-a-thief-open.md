# Bug 1364: a restored coordinator trusts a stolen authority (open)

**How it showed.** After `rotate --stolen`, a coordinator's folder and identity were both put back. An answer was exact with the counts of a forged identity, while the true branch dialled.

**Found by** a model listing the known bugs.

**Cause.** Only those two remember the theft. A rotation is no change of the store, so the true branch's stamp is one that the old store knows.

**Why it is open.** A seal could say which authorities were stolen, or a theft could be stamped. Neither was tried.

**Test.** `TestARestoredMachineLearnsOfATheftFromItsBranches`, marked as expected to fail.
