# Bug 1367: `verify` passed over some small files

**How it showed.** It called a folder sound with a flipped bit in `stamp`, `receipts` or `birthmark`, or in the copies `feeds` and `fleet-settings`. None of them has counts.

**Found by** a model testing the operator's tools.

**Cause.** It did not read them, and only a coordinator can check the seals of the first two.

**Fix.** A birthmark ends with its checksum. Each of the others has a file `NAME.sum`, which is written first and covers the old contents and the new.

**Test.** `e2e.TestVerifyFindsDamageToWhatABranchKeepsForTheFleet` and `branch.TestVerifyFindsAnyFlippedBitOfASmallFile`.

**Cost, and what is left.** One more synced file whenever one of those four changes. A file of an earlier release has no checksum until then.
