# Bug 165: a question that has waited for etcd is refused late (open)

**How it showed.** `treetop lab check --seed 9103`, with crowds and two coordinators, broke `refuses-soon`: [796 refusals took over a second](252-the-seventh-check.md#on-the-merged-code).

**Cause.** Since [bug 102](bug-102-a-question-that-started-again.md) a question first waits up to 2 s for a read of etcd. If the scheduler then has no room for it, the 429 is late.

**What was tried.** Giving 503 instead, as for questions that have waited for a start. The same seed then broke `available` 78 times, so that was not kept. The fix of bug 102 stays, since it ended a false count of rounds.
Next would be to let only `mostHeld` questions wait beyond half a second, and to refuse the others then.

**Test.** `coordinator.TestAQuestionThatHasWaitedForEtcdIsNotRefused`, which is expected to fail.
