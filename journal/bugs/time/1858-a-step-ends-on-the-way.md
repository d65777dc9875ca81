# Bug 1858: a step ended on the way

**How it showed.** A link was cut for 2.5 s as a step ended. A steady key then led an exact ranking by rise. The rise was true for the batches that the answer named, but its window was longer than the earlier one by those seconds.

**Found by** a model testing the fix of bug 1852.

**Cause.** The coordinator names the earlier window's end, but an open window runs to each branch's snapshot.

**Fix.** A source is `Unlike` if its window had outlasted the earlier one when its snapshot was taken, so that branch is listed as missing. This covers a cut, a queue and a clock that is ahead alike. So that healthy links stay exact, a question in the last 1.5 s of a step waits for the next.

| Not chosen | Why |
| --- | --- |
| End the open window at the step, and say so | The answer has an `until` that nobody asked for. |
| The same, in silence | A branch whose clock is ahead leaves out batches from before the question. |
| Each branch ends the earlier window by its snapshot | The answer has no one earlier window. |
| Ask again | It passes three round trips. |

**Test.** `e2e.TestAStepThatEndsWhileAQuestionIsOnItsWayMakesNoRise` and `coordinator.TestARiseWaitsOutTheEndOfAStep`.

**Cost.** One open question by rise in 200 waits, for at most 1.5 s. A branch that is reached later than that, by its own clock, is missing from one more in 300 for each second.
