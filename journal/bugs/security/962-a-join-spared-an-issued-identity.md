# Bug 962: a join spared an identity that was issued by hand

**How it showed.** The case `join-spares-issued-identity` failed on real processes.

**Found by** a model testing headquarters.

**Cause.** A join revoked only the serial number of an earlier join.

**Fix.** The time of a join is stored, and identities that were signed before it are refused.

**Test.** `enrol.TestAJoinShutsOutAnIdentityThatWasIssuedByHand`.

**Cost, and what is left.** This rests on the clock of the issuer. From reading, `pki renew` of the old identity may let it in again.
