# Bug 2151: the judge inferred a false start for a missing branch's snapshot

**How it showed.** `lab check --forgetful --branches 4` broke `windows` with seed 824362272. One snapshot began at seq 0 in one answer, and at 189 in another.

**Found by** the lab's check ([check 1905](../../checks/1905-the-old-cases.md)). Its record was not kept, and two runs with that seed did not repeat it. The cause was found by reading, and then shown on real nodes.

**Cause.** The judge took every snapshot to start where the retention did when it was taken. But bounds that are composed for a missing branch start where it did when the branch was last heard, also at an earlier snapshot. Such an answer names those batches and has all since `kept_since`, so it is right.

**Fix.** A missing branch's snapshot must start at some hour from the first of those to the last at which the faults let it be heard. The judge holds that against the receipts, and against the seqs that other answers give for those hours. A branch that answers is held to one hour, as before.

**Test.** Four rows of `TestJudge`, of which two must break `windows`, and `e2e.TestAMissingBranchsSnapshotMayStartWhereTheRetentionLaterDid`.
