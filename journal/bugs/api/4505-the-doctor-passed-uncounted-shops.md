# Bug 4505: the doctor passed shops that were not counted

**Found by** a model testing the runbook.

**How it showed.** `treetop doctor` found nothing at a branch with a gap, one at its limit of keys, one whose identity was used twice, or a coordinator with a damaged `totals.db`.

**Cause.** `/readyz`, which the doctor reads, had none of these. Only a coordinator can see a duplicate.

**Fix.** `/readyz` has them, and damage too. A poll tells a branch that it is a duplicate.

**Test.** `TestTheDoctorFindsWhatKeepsABranchFromBeingCounted`, `TestTheDoctorFindsStoredTotalsThatCannotBeUsed`.

**Cost.** Three bytes in a duplicate's polls. A failure of the totals shows for an hour.
