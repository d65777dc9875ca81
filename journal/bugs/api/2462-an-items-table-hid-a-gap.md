# Bug 2462: an item's table showed a branch with a gap as whole

**How it showed.** `treetop item` gave 720 for a branch with a gap, where `treetop traffic` gave ≥ 720. The console's table had the same flaw.

**Found by** a model testing the core.

**Cause.** Every branch that held the key was taken to be whole, but one with a gap, a loss or no room holds it and is missing too.

**Fix.** A row that has a missing branch is marked as a lower bound.

**Test.** `display.TestTheCountOfAHolderWithAGapIsMarkedAsALowerBound` and `console.TestEveryViewShowsUnverifiedAnswersAndGaps`.

**Cost.** None.
