# Bug 576: a stray coordinator's stamp stops all answers (open)

**How it showed.** A branch was tried out with a coordinator of the fleet's authority, whose folder was then thrown away. Once the real fleet added that branch, every question got 503 until `accept-roster`.
So it did after a lost disk, when a new branch dialled the empty coordinator first and `fleet.db` was then put back. No answer was wrong.

**Found by** the tester of the fix of [bug 511](bug-511-an-early-edit-buried-version-1.md), on real processes. That fix causes it.

**Cause.** The branch has the stamp of a version 1 that the fleet never had. That is also all that shows a lost first roster.

**Why it stays.** The ledger has the same bytes in both cases. Undoing the fix would bring back exact answers that lack a branch for good, which is worse.

**Test.** `roster.TestAStrayCoordinatorsFileStopsNoAnswers`, which is expected to fail.
