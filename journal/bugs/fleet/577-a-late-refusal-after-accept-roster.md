# Bug 577: a refusal came late as `accept-roster` ended a wait

**How it showed.** A lone coordinator was outdated, and a crowd asked. `accept-roster` came 1.6 s later. The questions that did not fit then got 429, after 2.2 to 2.5 s. No answer was wrong.

**Found by** the tester of the eleventh check, in a run of the lab with crowds.

**Cause.** A question waits up to 2 s for an outdated coordinator to catch up, and only then meets the queue.

**Fix.** Without etcd there is nothing to catch up with, so an outdated coordinator gives its 503 at once. With etcd a question that has waited already got no 429.

**Test.** `e2e.TestAQuestionThatHasWaitedForAcceptRosterIsNotRefused`. With real processes, 223 of 400 questions got a late 429 before the fix. Now all get 503 within a second.

**Cost.** A question that comes in the 2 s before `accept-roster` must be asked again.
