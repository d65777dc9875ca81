# Bug 320: a question gave up before the wait for witnesses was over

**How it showed.** A coordinator without etcd started after a restore, a lost disk or an upgrade. A question that came in its first 10 s got 503, though waiting would have answered it.

**Found by** reading the cost of the last mend of [bug 100](../fleet/100-a-change-without-a-witness.md).

**Cause.** That mend raised the wait for witnesses to 25 s, and a question waited only 15 s for the coordinator to be ready.

**Fix.** A question now waits 1 s longer than the longest wait for branches, which is 30 s. One constant gives both.
The time for which it was held comes off its rounds, as its wait for etcd does, so it still ends within 70 s. Before, it could take 85 s.

**Tests.** `e2e.TestAQuestionOutlastsTheWaitForWitnesses` and `schedule.TestAQuestionThatHasWaitedForReadinessEndsNoLater`.

**Cost.** A question that was held for 25 s has 44 s for its rounds. One whose `wait` is under 20 s has less taken off, or its rounds would have no time.
An edit of the roster waits as long at the coordinator, but the Go client gives each attempt at an edit only its `Patience`, which is 15 s unless set. Such an edit is safe to send again.
