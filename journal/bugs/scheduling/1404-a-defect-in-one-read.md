# Bug 1404: a defect in one read would end a node

**How it showed.** In unit tests, a panic while a coordinator read a reply, or while a branch made one, ended the process. Both take an earlier defect. A question that is asked again could so have ended every branch, again and again.

**Found by** a model reviewing the design.

**Cause.** Only plans were recovered from ([bug 1021](1021-a-defect-in-one-plan.md)).

**Fix.** At a coordinator the read's job fails, and its view is forgotten. A branch refuses that read, and answers the others in the call. Each logs the stack. A panic that passes through a branch's store, or arises in what a connection or the scheduler shares between questions, still ends the process: to go on could give a wrong answer.

**Test.** `engine.TestAPanicInAReplysReaderBecomesADefect`, `schedule.TestADefectInReadingAReplyFailsOnlyItsOwnQuestion`, `branch.TestAPanicInOneReadFailsOnlyThatRead` and `branch.TestAPanicInTheStoreIsNotConfined`.

**Cost.** One deferred call for each read. It was not measured.
