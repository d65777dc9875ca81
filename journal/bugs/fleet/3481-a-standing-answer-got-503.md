# Bug 3481: a standing question got 503 after an accepted loss

**How it showed.** In `lab check` with seed 431043, an accepted loss withdrew a standing answer. A reader waited 31 s for the next, and got 503 ([3220](../../checks/3220-the-promises-with-a-standby.md)).

**Cause,** from the code: that run's logs are gone, and a seed does not repeat its timing. So which of these it met is not known.

- The reader had the patience that is meant for a coordinator's start, 31 s. A question's deadline is 30 s, it may take 70, and a standby may ask twice.
- An asking that was under way went on to its end, though its answer would be withdrawn as it came. Only then did the next begin.
- If the last asking before the change had failed, the reader got that old failure at once.

**Fix.** An asking ends once its answer could not be given, and a reader waits until one under the present rules has ended.

**Tests.** `coordinator.TestAReaderWaitsForTheAskingThatReplacesAWithdrawnAnswer` and `TestAnAskingEndsOnceItsAnswerCouldNotBeGiven`.
