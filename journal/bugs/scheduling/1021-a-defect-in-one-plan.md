# Bug 1021: a defect in one plan would end the coordinator

**How it showed.** In unit tests, a panic in a plan ended the process. So did a question with `max_age` after a void verdict. Both take an earlier defect.

**Found by** a model reviewing the design.

**Cause.** Nothing recovered from a plan's panic, and a void verdict was kept as the view's recent one.

**Fix.** A panic fails that job's questions, is logged with its stack, and forgets the view. A void verdict is not kept. A panic that may have left shared state half changed, as under a lock, still ends the process.

**Test.** `schedule.TestADefectFailsOnlyItsOwnQuestion` and `schedule.TestAVoidVerdictIsNotKept`.
