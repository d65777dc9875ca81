# Bug 516: an earlier write-off covered a later revocation

**How it showed.** A lost revocation was written off and not made again. After a second loss, the steps of [bug 510](510-a-later-revocation-was-written-off.md) gave an exact answer that counted a revoked branch.
And after a write-off at an earlier build, a new coordinator went on giving 503 until `accept-roster` was run at it too.

**Found by** the tester of that fix, with real processes. That tester also wrote this fix.

**Cause.** `unforgiven` only ever rose, whichever roster it was stored with.

**Fix.** It is part of the stored roster. Each write-off sets it anew, and an edit carries it on.

**Test.** `roster.TestAnEarlierWriteOffDoesNotCoverALaterRevocation`.

**Cost.** A branch that was away through two losses may need another `accept-roster`, as [one run of the check](../../checks/261-the-tenth-check.md#on-the-fixes-that-followed) did. An edit at an earlier build drops the field, so until the next write-off that goes by the version alone.

**Tests that are gone.** Commit `88096316` took out `TestAnEarlierWriteOffDoesNotCoverALaterRevocation`.
