# Bug 555: a coordinator that was killed in a witness's dial was shown its stamp too late

**How it showed.** The only coordinator was killed just after a handshake with a branch that it was about to refuse. It was put back from a backup and started at once.
From 25 s after that start until 28 to 32 s, exact answers left out that branch, in 3 of 3 runs with real processes.

**Found by** the developer of the fix of [bug 508](508-showings-are-outside-the-share.md), when one simulated restart in 80 was shown the stamp only after 30 s. Earlier builds have it too.

**Cause.** After a handshake a branch waits 20 s for a beat or a refusal. It then paused for up to 8 s more, as after any failure. A coordinator on an old disk awaits witnesses for 25 s.

**Fix.** A dial that has waited those 20 s in vain is repeated without a pause. The case now gets 503 after 24 s, and no exact answer before, in 3 of 3 runs at 128 Kb/s.
That leaves little time for a lost packet, as does the wait of a branch that has restarted. A witness can be later than any wait ([bug 100](../fleet/100-a-change-without-a-witness.md)).

**Test.** `link.TestADialThatACoordinatorDiedInIsRepeatedAtOnce`.

**Cost.** A coordinator that finishes handshakes and then says nothing is dialled every 21 s or so, and not every 25 to 29.
