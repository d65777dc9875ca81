# Bug 1041: a join copied a mistyped retention

**How it showed.** `join-copies-mistyped-retention`: a machine that joined under 5 hours for 840 forgot its counts.

**Found by** a model trying the known limits.

**Cause.** One flag then stood for both of those that must agree.

**Fix.** The coordinator remembers its retention, and gives out a shorter one only once a branch has that too, or while no branch has counted. We did not refuse the start, since that would break the steps for shortening.

**Test.** `e2e.TestAJoinGetsAShorterRetentionOnlyOnceABranchHasIt`.

**Cost, and what is left.** A typo at the first start of this release, or on a new folder, is still believed.
