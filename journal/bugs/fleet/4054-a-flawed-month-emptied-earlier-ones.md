# Bug 4054: a flawed first month made the earlier ones empty and whole

**Found by** a model following leads.

**How it showed.** A new shop had late lines of three months. Only the last was fetched, and the month before was then `stored` with 0.

**Cause.** An entry with no batch before it was taken to show that the shop had begun then.

**Fix.** It shows that only if it has no flaw, and no revision touches any earlier time.

**Test.** `TestAFirstEntrySaysNothingOfEarlierTimesIfItIsFlawedOrThoseAreRevised`.

**Cost.** None.
