# Bug 74: an address in reserve was never dialled again

**How it showed.** While one coordinator was serviced, its address led to the other. When it was back, branches never found it.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** A branch dialled such an address again only when it lost another connection.

**Fix.** It also dials it after one to two minutes.

**Test.** `TestAnAddressThatLedToTheOtherCoordinatorForAWhileIsDialledAgain`.

**Cost.** If two addresses lead to one coordinator for good, they take turns: a handshake every one to two minutes, which ends no call. The coordinator that returns lacks the branch for up to two minutes.
