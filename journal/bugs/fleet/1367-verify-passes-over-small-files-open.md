# Bug 1367: `verify` passes over some small files (open)

**How it showed.** It called a folder sound with a flipped bit in `stamp`, `receipts` or `birthmark`, or in the copies `feeds` and `fleet-settings`. None of them has counts.

**Found by** a model testing the operator's tools.

**Cause.** It does not read them, and only a coordinator can check the seals of the first two.

**Why it is open.** They need a checksum that `4b159d91` passes over. No fix was tried.

**Test.** `TestVerifyFindsDamageToWhatABranchKeepsForTheFleet`, marked as expected to fail.
