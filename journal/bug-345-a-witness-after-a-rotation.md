# Bug 345: after a rotation, a refused branch never showed its stamp

**How it showed.** The only coordinator got an old `fleet.db`, and the authority was rotated. The only witness of the lost change was off the old roster. It dialled all the while, and exact answers left it out for good.

**Found by** the tester of the fixes to the fleet's state, with real processes. The same held for a witness whose certificate had expired, which came to light in the fix.

**Cause.** A branch showed its stamp only when a coordinator closed a finished handshake as refused. With such a certificate no handshake finishes, and the old roster prevents the renewal.

**Fix.** A dial also counts as refused if the coordinator has a newer authority, or rejects the certificate (`isRefusal` in `link/dial.go`).

**Test.** `coordinator.TestABranchWhoseCertificateNoLongerServesShowsThatTheRosterIsOld`.

**Cost.** At a rotation each branch makes one more handshake with each coordinator, and one a minute until it is renewed. Those count against the limits on strangers. What that adds to a large fleet's rotation was not measured.
Showing the stamp only after a second dial would save most of them, but a slow link's second dial can come after the 25 s for which witnesses are awaited. A branch of an earlier build still does not show it.
