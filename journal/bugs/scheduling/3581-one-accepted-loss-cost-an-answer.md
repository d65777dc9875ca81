# Bug 3581: one accepted loss cost a question its answer

**How it showed.** `TestFleetKeepsItsPromises` broke `available` with seed 588505781. A question with `wait=100ms` got 503 after 14.0 s: "a loss was accepted during this question".

**Cause.** Since [bug 2760](../fleet/2760-accepted-losses-held-a-question.md) all askings share the first one's time, but only the route knew that.
The scheduler gave the second asking a deadline of its own, and was still waiting for a slow branch when the route gave up.

**Fix.** A repeated question tells the scheduler when it is due. Its rounds divide the time until a second before that, and a branch that is too slow is listed as `late`.
It shares rounds only with questions that are due at about the same time, so it cuts no other short.

**Test.** `schedule.TestARepeatedQuestionIsAnsweredWhenItIsDue` and `TestARepeatedQuestionDoesNotCutAnotherShort`.

**What is left.** If earlier askings or the store use up all of the time, the question still gets 503.
