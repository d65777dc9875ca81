# Bug 85: a branch returned up to 16 s after its coordinator

**How it showed.** A coordinator that started after a long outage listed healthy branches as unreachable.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** The longest pause between dials, 10 s, was only the mean of a random one. A dial that fails is also silent for its last 2 s.

**Fix.** No pause is over 8 s.

**Test.** `TestABranchIsBackSoonAfterALongOutageOfItsCoordinator`.

**Cost.** A branch dials somewhat more often during a long outage.
