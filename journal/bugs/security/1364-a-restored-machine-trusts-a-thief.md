# Bug 1364: a restored coordinator trusted a stolen authority

**How it showed.** After `rotate --stolen`, a coordinator's folder and identity were both put back. An answer was exact with the counts of a forged identity, while the true branch dialled.

**Found by** a model listing the known bugs.

**Cause.** Only those two remember the theft. A rotation is no change of the store, so the true branch's stamp is one that the old store knows.

**Fix.** The old authority has signed its successor's certificate, so that proves the rotation, and no node's key can forge it. A branch has those among its receipts, and the last in an identity that a coordinator has signed. At first one from `pki issue` counted too, and a new shop then stopped a fleet whose routine rotation had reached no coordinator.
After a dial in which it could not verify the coordinator, it shows the one that fits in each hello. That coordinator is outdated until it has the newest identity, and `accept-roster` does not end that.
A model testing this showed that a restart forgot the certificate, so the folder now keeps it. A revocation at such a coordinator is now stored, too.

**Not chosen.** A stamp of the theft could be written off, with the stolen authority still trusted. A seal's endorsement is by the oldest key, which proves nothing between two thefts.

**Test.** `TestARestoredMachineLearnsOfATheftFromItsBranches` and `pki.TestNothingThatANodeHoldsPassesForASuccessor`.

**Cost.** A coordinator that is late in a routine rotation now gets 503 once a branch has moved, where it gave answers without that branch. Each rotation sends a branch about 500 more bytes once, and 8 in each hello.
As with any witness, nothing is noticed until a branch that has moved has dialled, here twice.
A branch gets the receipts with its first poll, up to 5 s after it connects.
