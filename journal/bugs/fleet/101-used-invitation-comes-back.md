# Bug 101: a used invitation worked again after a restore

**How it showed.** The only coordinator's `fleet.db` was put back from between an invitation and its use. Until it expired, whoever had that invitation could join under the branch's name.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** Only the fleet's store knew that an invitation was used. The stamps of [bug 5](005-coordinator-with-an-old-disk.md) did not cover it.

**Fix.** A stamp has the time at which an invitation was last used or withdrawn, and either is confirmed once the branches have it. A coordinator that is shown a join which its store lacks cannot tell whose it was. So before the next join it ends every open invitation that is older. Answers go on. If a start finds open invitations, joins wait until the coordinator is ready, so that the branches are heard first.

As in [bug 100](100-a-change-without-a-witness.md), it takes a witness: a branch that was shown the join, and connects before the next one. The restored store does not know the first machine, so joining again does not revoke it.

**Test.** `enrol/join_witnessed_test.go`, `roster.TestOnlyALostJoinEndsOpenInvitations`.

**Cost.** Each join waits up to 3 s, and sends every connected branch a new stamp. After such a restore, branches with open invitations must be invited again. A stamp has 8 more bytes, and an invitation the field `closed`.

**Tests that are gone.** Commit `88096316` took out `TestOnlyALostJoinEndsOpenInvitations`.
