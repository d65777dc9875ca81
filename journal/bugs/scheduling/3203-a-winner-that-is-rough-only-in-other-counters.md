# Bug 3203: a winner that was rough only in its other counters

**How it showed.** With every branch answering, a query with `also` ended without an exact verdict. Its asker would get the error "the proof did not close". `compare` takes the same path.

**Found by** a model's new property test of rough views, in about one of a thousand cases. The liar in that test had nothing to do with it.

**Cause.** The plan opened a rough winner only if its ranked counter was in doubt, and rough values that add up to less than 16 are exact. So an item that climbed at one branch, and had next to nothing at those with [rough reports](../../decisions/proof/3041-rough-values.md), kept ranges in its other counters.

**Fix.** In a question with other counters, a name that may reach τ is opened if any report has it as rough.

**Test.** `plan.TestAWinnerThatIsRoughOnlyInOtherCountersIsOpened`, and the listed seed of `TestALiarWithRoughValuesHarmsNoOtherBranch`.

**Cost.** Such a question takes a second round even if its other counters were too small to be rough too. Winners are seldom rough.
