# Bug 5450: a renewal overwrote a join

**Found by** CI under heavy load: `enrol.TestAJoinThatHasSucceededCanBeRepeated` failed once.

**How it showed.** `treetop join` with a new invitation succeeded beside a running branch, but the file then held the old key. The join had revoked that key and used up the invitation, so the branch was shut out.

**Cause.** A renewal saw that the file was unchanged, wrote and synced its own, and then renamed that into place. A join that landed during the sync was overwritten. The retry of a renewal that could not be saved had the same gap.

**Fix.** A renewal looks at the file just before its rename, and leaves one that has another identity. It and the join lock the old file for that step. The branch does not wait for the lock: it uses the renewal from memory, and saves it at its next look.

**Test.** `pki.TestARenewalLeavesTheFileOfAJoinThatOvertookIt` and `pki.TestARenewalIsSavedOnlyOnceTheFileIsUnlocked`.

**Cost, and what is left.** A renewal reads two more small files. A bundle that is copied in by hand takes no lock, so it can still land between the look and the rename, but no sync lies between those now.
