# Bug 1202: the rehearsal of a restore dialled the fleet

**How it showed.** A trial branch with a copied identity and no coordinator took the real shop's place, and the fleet answered with the trial's counts (`rehearsal-dials-the-fleet`).

**Found by** a model testing the operator's tools.

**Cause.** Since bug 856 a backup has the fleet's settings, and their coordinators were dialled.

**Fix.** A branch that is given no coordinator dials none.

**Test.** `TestABranchWithNoCoordinatorDialsNoneOfItsBackups`.
