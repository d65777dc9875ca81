# Bug 585: a pause used up the wait for witnesses

**How it showed.** b2 was added, and a lone coordinator got back its `fleet.db` from before that. It was paused for 31 s just after its start. It woke ready, and gave exact answers without b2 until that had dialled.

**Found by** a tester of the operator's tools, with real processes.

**Cause.** The wait went by the time since the start, in which a stall counts, though no branch can reach a stalled process.

**Fix.** Every wait after a start now goes by one clock, the vigil in `fleet/settle.go`. It adds up short sleeps, and counts at most 1 s of each.
A stall of over 4 s may have broken off a dial, so it sets that clock back to zero. Only the first three do, so a stream of stalls cannot make the wait endless.

**Tests.** `fleet.TestAPauseDoesNotUseUpTheWaitForWitnesses`, `TestAStallBeginsTheWaitAgainUnlessItIsOver` and `TestAStreamOfStallsDoesNotMakeTheWaitEndless`. The tester's three cases now give no answer on the old roster.

**Cost.** A coordinator that is stalled before it is ready takes up to 25 s more, so a question that it holds may get 503.
After the third stall, each further one counts as a second of the wait. So its tester used the wait up with 24 pauses, while it held the witness back, and got answers on the old roster. That is a late witness, as in [bug 100](100-a-change-without-a-witness.md).
A pause during a start with a branch down makes that start take 10 s in place of 2.
