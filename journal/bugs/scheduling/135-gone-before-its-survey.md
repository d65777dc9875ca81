# Bug 135: a branch that went away before its first survey was bounded only by what had been asked

**How it showed.** A branch joined, was counted by one counter or under one prefix, and went away at once. For any other question its upper bounds were null, although `stays-bounded` makes no such exception.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** A report bounds one selection. All else waited for the surveys, and a survey for a few branches waits up to a minute for others to join it. With `--plan tput` there are none.

**Fix.** A question asks each branch that lacks a listing for its *roofs*: the level of its largest key in each counter. They come in the reply that counts the branch, and are saved before the answer leaves.

**Tests.** `schedule.TestABranchThatGoesBeforeItsFirstSurveyIsBoundedByEveryCounter`, `test/e2e/bounds_roofs_test.go`.
The transcript `schedule/testdata/stragglers` had three answers that were unbounded for this reason.

**Cost.** Two fields on the wire. For its first question a branch scans its keys by every counter. A roof is loose: it adds the branch's largest value to every upper bound. The lookup of one key fetches none.

**A hole in the fix.** With a retention, the roofs cover only what the branch keeps, but the answer named all its batches from the first. Its bounds were then false for the snapshot that it named.
The reply now says where the roofs begin (`roofs_since_seq`). `TestRoofsNameOnlyTheBatchesThatTheRetentionKeeps` shows it.
