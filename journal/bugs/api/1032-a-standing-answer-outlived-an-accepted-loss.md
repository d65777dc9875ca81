# Bug 1032: a standing answer outlived an accepted loss

**How it showed.** `kept-answer-outlives-accepted-loss`: it stayed exact with the lost counts for the rest of its turn.

**Found by** a model trying the known limits.

**Cause.** Only a revocation or a rotation ended it.

**Fix.** `standingRules` also change with each acceptance.

**Test.** `e2e.TestAStandingAnswerEndsWithAnAcceptedLoss`.
