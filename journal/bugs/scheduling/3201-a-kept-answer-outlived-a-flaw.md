# Bug 3201: a kept answer outlived a flaw in its window

**How it showed.** Only in a test written for it. After a branch had told of a gap or a late line, a question with `max_age` still got the answer from before.

**Found by** a model, reading what else depends on a call's first part ([3200](3200-a-head-without-its-recap.md)).

**Cause.** A flaw drops the kept answers if it takes an edge from the record, or if some answer has counted the branch in a window whose edges the record lacks. That was noted only for the first read of a call, and never for the window that a question compares with.

**Fix.** It is noted for every read that pins a snapshot, in both of its windows.

**Test.** `schedule.TestAFlawOutdatesAnAnswerOnAnUnvouchedWindowWhereverItWasInItsCall` and `TestAnEarlierWindowCanBeUnvouchedToo`.

**Cost.** One search of the record's edges under the scheduler's lock, for each read of a call but the first. It was not measured.
