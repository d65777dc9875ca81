# Bug 2160: A slow list is dropped before the wait ends (open)

**How it showed.** In the scheduler's simulation, one page was held up for 75 s of a `wait` of 100 s. Its branch was `late` after 67 s. It was not tried on real nodes.

**Found by** a model comparing the code with the promises.

**Cause.** Lists are merged in step, so after two thirds of the time the others go on without the slowest (`laggingAfter`).

**Tried.** Keeping the list until the wait has ended passes this test. But a list that never resumes then costs all 20 branches instead of one, and two other tests fail. A fix needs time for the others after the wait, or room for their lists.

**Test.** `schedule.TestASlowListIsNotGivenUpBeforeTheWaitHasEnded` is expected to fail.

**Cost, and what is left.** The answer is incomplete, and says so.

**Tried again.** [A patch](2160-until-the-wait-ends.patch) keeps the slow list until the wait has ended, but only if the others' pages show that they can end within 20 s after that. This test then passes, and a list that never resumes costs only its own branch.
But such a list then costs the whole wait, which `TestAStalledListCostsNeitherTheOthersNorTheWait` forbids. Until the page comes, the two cases look the same, so one of the two tests must give way.
