# Bug 1023: a large branch's honest list could count as too long

**How it showed.** By reading, and in a unit test of the limit. It was not run on a branch of that size.

**Found by** a model testing the core of a question.

**Cause.** A reply could have four entries for each opened fingerprint. That dates from before keys moved to disk. With 100 million keys a branch has six, and at the highest key limit 120, so it would have had a `size` violation.

**Fix.** A branch that has said that it has keys on disk may send 160.

**Test.** `report.TestABranchWithKeysOnDiskMayListAllThatItHasUnderAnOpening`.
