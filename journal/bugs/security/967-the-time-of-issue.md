# Bug 967: a join was compared with the last signature, not with the issue

**How it showed.** `fleet.TestOnlyTheJoinOnRecordIsAdmitted` failed after [962](962-a-join-spared-an-issued-identity.md): an identity that was issued just after a join was refused. And a replaced identity got in again if a coordinator renewed it before reading of the join.

**Found by** the test suite, and a model reading that fix.

**Cause.** The time of a signature is in whole seconds, and each renewal moves it.

**Fix.** The subject has the time of issue in nanoseconds, and renewals copy it. `pki renew` makes a new key, so it never let the old machine in.

**Test.** That test, and `pki.TestARenewalDoesNotMoveAnIdentityPastAJoin`. `TestLeavingEtcdTakesOneCommandAndForgetsNothing` asserted the fault of [963](963-a-revocation-on-a-copy.md), and now wants both revocations.

**Cost, and what is left.** About 40 bytes in a certificate that was issued by hand. The issuer's clock is still trusted.
