# Bug 510: a later revocation was written off unseen

**How it showed.** The roster was edited, branch `a` stopped, and `c` was revoked. Then `fleet.db` went back, `a` showed its stamp, and a person ran `accept-roster`.
When `b` returned with the stamp of the revocation, nothing stopped, and an exact answer counted the revoked `c`. The guide promises that a newer stamp makes the command necessary again.

**Found by** a lead of an earlier tester. Another reproduced it with real processes, and also wrote the fix.

**Cause.** A write-off covered every stamp of a lower version, and a revocation does not raise the version.

**Fix.** A write-off also stores how many revocations the stamps that it was shown had. A stamp with more is covered only if the ledger has them.

**Test.** `roster.TestAWriteOffDoesNotCoverALaterRevocation`.

**Cost.** The roster's record has the new field `unforgiven`. An earlier build passes over it, and its write-offs go by the version alone. Such a stamp now stops the answers until the certificate is revoked again, or `accept-roster` is run again.

**Tests that are gone.** Commit `88096316` took out `TestAWriteOffDoesNotCoverALaterRevocation`.
