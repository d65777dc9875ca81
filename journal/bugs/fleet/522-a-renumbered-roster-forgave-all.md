# Bug 522: a roster that was renumbered forgave every revocation

**How it showed.** A second coordinator was cut off from etcd while `accept-roster` ran. A branch then came with a lost revocation. The first coordinator gave 503, and the second counted the revoked branch in exact answers, even after a restart.

**Found by** the tester of the fix of [bug 516](516-an-earlier-write-off-covered-a-revocation.md), with real processes. That tester also wrote this fix.

**Cause.** That fix put `unforgiven` in the stored roster. A coordinator that takes a later version's number from a stamp made a roster without it, which then tied with the real write-off.

**Fix.** A renumbered roster forgives no revocation, and gives way to this build's write-off of the same version. Of two write-offs that are otherwise the same, the one that forgives less stands.
Two fixes failed first. To let the higher value stand gave wrong answers after an earlier write-off. To let a renumbered roster keep its old value still gave them while the cut lasted, as a second tester showed, who wrote this one.

**Tests.** `roster.TestARosterThatIsRenumberedForgivesNoMore`, `TestARosterThatIsRenumberedWithoutItsWriteOffForgivesNoRevocation` and `TestOfTwoRostersOfOneVersionTheOneThatForgivesLessStands`.

**Cost.** A renumbered roster needs one more `accept-roster` if its write-off is gone or was made by an earlier build, and a branch still has a stamp with a revocation that was written off. A third tester saw both with real processes.

**Tests that are gone.** Commit `88096316` took out all that this entry names.
