# Bug 972: an identity that a join had replaced kept some of its rights

**How it showed.** Its reports still bounded answers. It was admitted again after a renewal or an invitation by a coordinator of `4b159d91`, and after the join was written off.

**Found by** a model testing the fix of [962](962-a-join-spared-an-issued-identity.md).

**Cause.** It was refused by a comparison of times, and never revoked. Each of those steps lost one of the two times.

**Fix.** A coordinator that had admitted it now revokes it. A missing time counts against it. A joined machine whose join is not on record puts its time back there.

**Test.** `fleet.TestAJoinRevokesTheIdentityThatWasIssuedByHand`, `pki.TestARenewalDoesNotMoveAnIdentityPastAJoin` and `fleetstate.TestAnInvitationFromAnEarlierReleaseKeepsTheJoinBeforeIt`.

**Cost, and what is left.** If every coordinator restarts between that machine's last connection and the join, it is refused but not revoked, and its reports hold until `accept-loss`. `pki renew` after a join makes a new identity on purpose, which is admitted.
