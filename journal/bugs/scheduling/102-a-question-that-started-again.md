# Bug 102: a question that started again took more than three round trips

**How it showed.** If the roster changed at another coordinator in a question's first second, or a cut from etcd ended during it, the question started again. Its `rounds` counted only the last attempt, and it got a second deadline.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** The fix of [bug 17](../fleet/017-cut-off-from-etcd.md) read etcd only after that second. Until then it could not tell a change that was confirmed before the question from one that came after.

**Fix.** The coordinator reads etcd before the first round, so later news cannot concern the question. Questions that arrive together share a read. If etcd does not answer in 2 s, or [sooner in a crowd](165-a-late-refusal.md), the question goes ahead, and gets 503 if it is then overtaken by news. Nothing starts again, so `rounds` is true.

That 503 is the one of bug 17. The rounds that were spent were on the wrong branches, so an answer would be either wrong or late, and over three round trips.

**Test.** In `test/e2e/roster_readiness_test.go`: `TestAnEditElsewhereDoesNotStartAQuestionAgain` and `TestAQuestionThatACutHasLeftOnAnOldRosterIsRefusedRatherThanStartedAgain`.

**Cost.** With etcd, two small reads before each question, and 64 more in a fleet with thousands of revocations. When etcd stops answering, the questions of the first 2 s wait for up to that long. Later ones do not wait.

**Tests that are gone.** Commit `02d567ec` took out `TestAQuestionThatACutHasLeftOnAnOldRosterIsRefusedRatherThanStartedAgain`.
