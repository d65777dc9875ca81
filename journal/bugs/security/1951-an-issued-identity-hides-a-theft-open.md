# Bug 1951: an issued identity hides a theft (open)

**How it showed.** After `rotate --stolen` a shop got an identity from `pki issue`. The coordinator's machine went back before the two had met, and gave an exact answer with a thief's counts.

**Found by** a model testing the later mends of headquarters.

**Cause.** An issued identity shows no successor, or one that is issued early in a routine rotation would stop the fleet. So this much is left of bug 1364.

**Fix.** None was tried. The bundle could say that the former authority was stolen, and show its successor only then.

**Test.** `pki.TestAnIdentityIssuedAfterATheftShowsTheRotation`, which is expected to fail.
