# Bug 121: a renewal could cost a branch one of its coordinators

**How it showed.** A branch renewed a connection while that coordinator was starting, and never dialled it again.

**Found by** the readers of `368bc46`, who [suspected it](../../checks/258-the-suspicions.md).

**Cause.** The older connection's hello finished last, so the coordinator retired the newer. The branch took that for a second address of its other coordinator.

**Fix.** A coordinator retires the connection that it admitted first, whichever says hello last. A branch whose renewal is pushed out dials again at once, and [no address stays in reserve](../link/074-reserve-address.md) for good.

**Test.** `TestALateHelloDoesNotRetireANewerConnection` and `TestABranchWhoseRenewalIsPushedOutDialsAgainAtOnce`.

**Cost.** None.
