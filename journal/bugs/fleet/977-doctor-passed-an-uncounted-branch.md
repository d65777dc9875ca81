# Bug 977: the doctor passed a branch that was in no answer

**How it showed.** In `doctor-passes-uncounted-branch`, a branch had another retention than its coordinator.

**Found by** a model testing the operator's tools.

**Cause.** The branch only logged that.

**Fix.** Its `/readyz` has `disagreement` while such a coordinator is connected, and the doctor fails for that.

**Test.** `TestABranchSaysThatItsCoordinatorWillNotCountIt`.

**Cost, and what is left.** None is known.
