# Bug 1555: a standing answer was refused after an accepted loss

**How it showed.** `TestFleetKeepsItsPromises` broke `available` with seed 549681143: a healthy coordinator gave 503 for a standing answer.

**Found by** a model running the tests.

**Cause.** An accepted loss withdraws the kept answer, and the next takes a second or so.

**Fix.** A reader waits for it, as a question waits for a coordinator that is starting.

**Test.** `TestAStandingAnswerEndsWithAnAcceptedLoss`.
