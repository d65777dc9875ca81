# Bug 1412: a branch that had failed was listed as over budget

**How it showed.** A branch fell silent in a round that had looked too long. The answer called it `over_budget`, and named a wait that could not help.

**Found by** a model testing questions.

**Cause.** Every branch that was `late` in such a round was renamed.

**Fix.** One that was silent stays `late`. The plan names a wait only if some branch is over budget.

**Test.** `schedule.TestABranchThatFallsSilentInALongRoundIsNotOverBudget`.
