# Bug 3580: a request that was held up put off the logging of an agreement

**How it showed.** `e2e.TestAStepThatIsUndoneOvernightShiftsNoWindow` failed in 28 of 320 runs on shared cores. A window from before a step of the clocks was refused. No answer was wrong.

**Cause.** A branch looks for an agreement to log at most once in 30 s. A request that was sent an hour before agrees with nothing, but took that turn.
The next agreement stayed in memory, so the hour before was still provisional when the step came. In the test the clock jumps while a poll is in flight, and then stands still.

**Wrong guesses.** The test asks once, just after the branch is up, so we first looked for a race at the branch's start. There was none.

**Fix.** An agreement that is 30 s newer than the last also gets a turn. The unchanged test then passed 200 of 200.

**Test.** `store.TestARequestThatWasHeldUpDoesNotPutOffTheNextAgreement`.
