# Bug 972: an identity that a join had replaced kept some of its rights

**How it showed.** Its reports still bounded answers. It was admitted again after a renewal or an invitation by a coordinator of `4b159d91`, and after the join was written off.

**Found by** a model testing the fix of [962](962-a-join-spared-an-issued-identity.md).

**Cause.** It was refused by a comparison of times, and never revoked. Each of those steps lost one of the two times.

**Fix.** A coordinator that had admitted it now revokes it. A renewal without the time of issue counts against it. A joined machine puts the time of its join back on record if that is missing. We first took the newest invitation's time for it, and a model testing upgrades showed that this shut out an identity issued after the join.

**Test.** `fleet.TestAJoinRevokesTheIdentityThatWasIssuedByHand`, `pki.TestARenewalDoesNotMoveAnIdentityPastAJoin` and `fleetstate.TestOnlyTheJoinedMachineSaysWhenAnUndatedJoinWas`.

**Cost, and what is left.** If every coordinator restarts between that machine's last connection and the join, it is refused but not revoked, and its reports held until [1351](1351-a-replaced-identity-was-on-no-list.md). `pki renew` after a join makes a new identity on purpose, which is admitted.
