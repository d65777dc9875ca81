# Bug 1000: the loss of one branch made all others list everything

**How it showed.** In the case `one-branch-down-empties-the-answer`, the branch with a familiar question's winners stopped. The other twelve filled their links for a minute, and were all `late`.

**Found by** a model testing the core of a question.

**Cause.** Below a report's threshold the plan supposed millions of items, so no thresholds seemed low enough. For the list that it chose instead it supposed a few hundred, from the prefix's share of the catalogue. Each report had said that there were 40,000.

**Fix.** Both estimates take the report's own count. Stage 2 orders no list when the guess's winners are gone.

**Test.** `plan.TestTheLossOfTheWinnersBranchMakesNobodyListEverything`.

**Cost.** If the winners are gone and the rest is flat, the list comes a round later, with keys.
