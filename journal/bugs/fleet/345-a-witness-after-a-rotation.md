# Bug 345: after a rotation, a refused branch never showed its stamp

**How it showed.** The only coordinator got an old `fleet.db`, and the authority was rotated. The only witness of the lost change was off the old roster. It dialled all the while, and exact answers left it out for good.

**Found by** the tester of the fixes to the fleet's state, with real processes. The same held for a witness whose certificate had expired, which came to light in the fix.

**Cause.** A branch showed its stamp only when a coordinator closed a finished handshake as refused. With such a certificate no handshake finishes, and the old roster prevents the renewal.

**Fix.** A dial also counts as refused if the coordinator has a newer authority, or rejects the certificate (`isRefusal` in `link/dial.go`).

**Test.** `e2e.TestABranchWhoseCertificateNoLongerServesShowsThatTheRosterIsOld`.

**Cost.** A branch that is not renewed makes one more handshake a minute with each coordinator. Those count against the limits on strangers.
The fix caused bugs [405](../security/405-two-handshakes-at-a-rotation.md) and [406](../security/406-a-stamp-that-could-not-be-opened.md). A branch of an earlier build still does not show it.
