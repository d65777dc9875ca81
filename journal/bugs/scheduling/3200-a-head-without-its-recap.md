# Bug 3200: a missing branch was bounded by an old roof

**How it showed.** One of 1,500 fleets of `TestPromises` with one branch gave an incomplete answer whose `unlisted_upper` was 5,120, while an unlisted key had 8,621.

**Found by** a model's soak of that test. Bisecting ended at a change of timing. We first suspected rough values, but the bounds were a bare roof.

**Cause.** A branch left out the recap if it had just sent one for the same snapshot. When the coordinator took only the later reply, the record's head moved on to batch 43 with the roofs of batch 24.
In the simulation two calls that arrive together share a snapshot, and the first had been cancelled. A real branch pins one for each call. So by our reading it took a call whose first part
was told and then not taken, as when reading it panics or it is refused. The fault is older than rough values.

**Fix.** Every reply stands by itself: it has no recap only if the coordinator has confirmed that very one. The scheduler therefore hears only one part of a call.

**Test.** `outline.TestARoofHoldsWhicheverReplyOfASnapshotIsHeard`. `TestRecordsAgreeWithBruteForce` had one read for each snapshot. It now has up to three, and fails at once without the fix.

**Cost.** For the round trip until a new recap is confirmed, each read of a call carries it, where only the first did.
In a simulated rush of 240 stand-ins (seed 783217, one run each), a slowest link's 245 KB up and the p99 were the same with and without the fix.
