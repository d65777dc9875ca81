# Bug 1752: an upgraded coordinator missed an invitation by an old one

**How it showed.** In a rolling upgrade from `368bc46`, the old coordinator withdrew or used an invitation. The upgraded one then admitted a machine with it.

**Found by** a model testing the operator's tools.

**Cause.** Bug 1372 closed the roster and the revocations to such releases, but not the invitations.

**Fix.** The upgrade closes those 64 records in the same way, and later writes keep them closed.

**Test.** `roster.TestAnUpgradeLosesNoInvitationOfACoordinatorThatTakesNoSeat`.

**Cost, and what is left.** Each record of invitations has 60 more bytes.
