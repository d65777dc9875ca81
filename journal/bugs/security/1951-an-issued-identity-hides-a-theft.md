# Bug 1951: an issued identity hides a theft

**How it showed.** After `rotate --stolen` a shop got an identity from `pki issue`. The coordinator's machine went back before the two had met, and gave an exact answer with a thief's counts.

**Found by** a model testing the later mends of headquarters.

**Cause.** An issued identity shows no successor, or one that is issued early in a routine rotation would stop the fleet. So this much is left of bug 1364.

**Fix.** An issued bundle has the successor of each stolen authority, and shows only those.
They are in blocks of a new kind, which earlier releases pass over. A list of former authorities would have made a branch that had left one of them refuse the file.

**Test.** `pki.TestAnIdentityIssuedAfterATheftShowsTheRotation` and `TestAnIssuedIdentityStopsOnlyTheCoordinatorsThatTrustAStolenAuthority`.

**Cost.** About 600 bytes in the file for each theft. A new shop now stops a coordinator that still trusts a stolen authority. A bundle that an earlier release issued has no such blocks.
