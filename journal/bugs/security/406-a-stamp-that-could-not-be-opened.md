# Bug 406: a removed branch got a stamp that a coordinator from before a rotation could not open

**How it showed.** A coordinator was cut off, and missed the removal of two branches, a rotation and an edit. Those two reached it again, and it did not find that it was outdated, as it had before the fix of [bug 345](../fleet/345-a-witness-after-a-rotation.md).
It gave 503 only because it lacked a majority. No wrong answer was seen.

**Found by** the tester of that fix, with real processes.

**Cause.** The removed branches were not renewed, and showed their stamps to the other coordinator. It replaced them with one that was sealed under the new authority.
Only coordinators under the old authority admit such a branch, and to them that seal is no coordinator's. So the evidence of the removal was lost.

**Fix.** A coordinator hears the stamp of a branch whose certificate is from before a rotation, and does not replace it (`hear` in `enrol/desk.go`).

**Test.** `enrol.TestABranchFromBeforeARotationIsHeardAndKeepsItsStamp`.

**Cost.** Such a branch witnesses no change that it had not heard of before the rotation, as before the fix of bug 345. No confirmation counts on it, since it has no connection.

**Tests that are gone.** Commit `0e3f6ea8` took out `TestABranchFromBeforeARotationIsHeardAndKeepsItsStamp`.
