# Bug 517: a move to a blind roster needed a person

**How it showed.** A new coordinator began etcd with a file that had all of the fleet's branches, and that was edited before any branch had dialled. The lone coordinator then moved, and gave 503 until `accept-roster`. No answer was wrong.

**Found by** the tester of the fix of [bug 511](511-an-early-edit-buried-version-1.md), with real processes. That tester also wrote this fix.

**Cause.** A blind roster covers only a version 1 that it has had, and the folder's gave way without a trace.

**Fix.** When a folder's version 1 gives way to a blind roster that lists all of its branches, the roster gets a new version with that one in its history.

**Test.** `roster.TestAMoveToABlindRosterThatHasAllTheBranchesNeedsNoPerson`.

**Cost.** That move raises the roster's version by one. The fix caused [bug 519](519-a-move-covered-an-unheard-branch.md).

**Tests that are gone.** Commit `88096316` took out `TestAMoveToABlindRosterThatHasAllTheBranchesNeedsNoPerson`.
