# Bug 562: the check counted `last` from when a question was sent

**How it showed.** `available` was broken by a refusal of `last=2s`. The question had taken 22 s, and the lab's branches keep a step for only 4 s, so the refusal was fair.

**Found by** `TestFleetKeepsItsPromisesInEachSequence`, on a busy machine.

**Cause.** The check was wrong. It worked out the window's start from the sending, and got a whole hour, which is kept for longer. The question had reached its coordinator in the next second.

**Fix.** A later start counts too, if the question can have had it and the refusal names it. It must be as old as before. The same record now passes.

**Test.** `check.TestLastIsCountedFromWhenTheQuestionArrived`, which also has three refusals that must still fail.

**Cost.** None.
