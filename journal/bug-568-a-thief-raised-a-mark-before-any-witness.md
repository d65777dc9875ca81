# Bug 568: a revoked machine raises its branch's mark before any witness has come (open)

**How it shows.** A coordinator lacks a revocation, and has been shown no stamp of it yet. The revoked machine dials, and its batches go into the mark.
The real branch, or the machine that takes its place, is then `behind` until a person runs `treetop accept-loss`. No answer is wrong.

**Found by** asking what the fix of [bug 566](bug-566-a-revoked-machine-was-read.md) leaves.

**Cause.** Until a witness comes, the thief looks like an honest twin, whose batches must not be missed. A mark falls only by an acceptance.

**Why it is open.** A coordinator could keep marks back while it waits for witnesses, or cannot read etcd. A kill would then lose them, and a branch that lost its disk too would be counted in exact answers.
That is worse than a branch that needs a person.

The fix of bug 566 adds a case, which its tester found. An old disk that drops a thief's reports starts a new generation of the mark, and a loss that only the newer `fleet.db` had accepted does not cover that.
It must be accepted again. We kept the fix, since serving the thief's counts is worse. This case has no test of its own.

**Test.** `coordinator.TestARevokedMachineThatDialsBeforeAnyWitnessLeavesNoDebt`, which is marked.

**Meanwhile.** Check that the branch owes only the thief's batches, and accept the loss.
