# Bug 1757: a thief's report outlived the rotation

**How it showed.** A forged identity was counted, and `rotate --stolen` then shut it out. Its report still gave the branch's bounds, with a forged key as certain.

**Found by** a model testing headquarters.

**Cause.** Only a revocation or a join voided reports, and a thief can forge any serial number.

**Fix.** After a theft, the id of each report's sender names that theft. A report without it is void.

**Test.** `TestARotationAfterATheftVoidsTheReportsBeforeIt`.

**Cost, and what is left.** After such a rotation, an honest branch that is away has no bounds until it is back. In a fleet that has had a theft, the upgrade does the same once.
