# Bug 2154: a second asking was refused for the wait that it had spent

**How it showed.** A question with `wait=3s` got 503 from a sound coordinator after 11 s: "a loss was accepted during this question". That broke `available`.

**Found by** the lab's check on four busy cores, with seed 341299479. The fix of [bug 1754](../fleet/1754-an-answer-outlived-a-revocation.md) caused it.

**Cause.** Such a question is asked again in the rest of its wait, here none. It had to be admitted anew, and a short wait fits behind only 5 s of other work.

**Fix.** It needs only a free pin, as the later points of a history do.

**Test.** `schedule.TestARepeatedQuestionIsNotRefusedForTheWaitThatItHasSpent`.

**Cost.** After an accepted loss the queue may hold the repeated questions beyond what it would admit. With no pin free, one still gets 503.
