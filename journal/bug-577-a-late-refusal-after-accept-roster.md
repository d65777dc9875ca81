# Bug 577: a refusal came late as `accept-roster` ended a wait (open)

**How it showed.** A lone coordinator was outdated, and a crowd asked. `accept-roster` came 1.6 s later. The questions that did not fit then got 429, after 2.2 to 2.5 s. No answer was wrong.

**Found by** the tester of the eleventh check, in a run of the lab with crowds.

**Cause.** A question waits up to 2 s for an outdated coordinator to catch up, and only then meets the queue.

**Why it stays.** No fix was tried. Such a question could get 503 instead, which comes no sooner. Or it could be admitted whatever the load, as with etcd, which would let a whole crowd past the queue's limits.

**Test.** `coordinator.TestAQuestionThatHasWaitedForAcceptRosterIsNotRefused`, which is expected to fail.
