# Bug 49: an old coordinator.pem revived a stolen authority

**How it showed.** After `rotate --stolen`, putting the earlier file back let the thief's certificates speak for any branch.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** A node took up any bundle with its name and its fleet's secret.

**Fix.** A coordinator remembers the stolen authorities, also in its data folder, and refuses a bundle that trusts one. A running branch refuses an authority that it has left, and saves its renewal again.

**Test.** `TestARunningCoordinatorDoesNotGoBackToAStolenAuthority`, `TestAStolenAuthorityStaysStolenThroughARestart` and `TestABranchDoesNotGoBackToAnAuthorityThatItHasLeft`.

**Cost.** A new file, `stolen-authorities`. A coordinator with such a bundle does not start until it has the right one. If its data folder is put back too, it has nothing to go by.
