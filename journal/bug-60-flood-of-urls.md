# A flood of URLs

**How it showed.** At 20 million keys a branch refused every batch with a new key, so the shipper stopped for all keys.

**The cause.** Batches go in order, and a full branch had no way to take part of one.

**The fix.** [A full branch](170-a-full-branch.md) counts the keys that it has, and the rest under `(other)`. Nothing is held back, the sum stays true, and every answer that holds such a batch says that its counters are partly counted. The guide now gives the key limit that fits its 640 MB.

**Tests.** `coordinator/flood_of_urls_test.go`, which fills a branch to the real limit, and `TestAFloodOfNewURLsDoesNotStopTheShipper`.

**The cost.** A URL that is new to a full branch loses its name, however popular it becomes. The answer's status is still `exact`, and only `partly_counted` and the row `(other)` show it.

**Still open.** `TestAURLThatIsNewToAFullBranchIsNotMissingFromAnExactAnswer` gets `exact (other)=100 /a=4 /b=2 /new=1`, where `/new` had 101 requests and is the true first.

No change to the shipper alone mends it. If it held the new URLs' lines back, the branch would answer without them, just as exactly. If it made the branch `behind`, one client could take a branch out of every answer for good. Nor can the coordinator alone: an overflow reaches it as the same gap as a log without cache statuses, and an answer is exact just when no branch is missing.

**The design that would.** It changes the store, the wire, the proof and the checker together.

1. The store keeps the span of the batches that overflowed, and `item.Coverage` carries it. It is set for good, like a gap, so it costs two numbers.
2. A reply whose window overlaps that span gives its `(other)` for that window as a *slack*, whatever the prefix or filter, and no longer as an item. Any key may have had that much more there.
3. The proof adds the slacks to every upper bound, and to that of the keys that it has not seen, as it does a missing branch's bound. The branch's own counts still make the lower bounds. An answer with any slack is `incomplete`, and lists the branch with a new reason, `full`, so that "exact just when none is missing" holds. Asking again does not help, so the scheduler must not.
4. So that the counts are not lost, the branch's receipt says that a batch overflowed, and the outbox marks its extent. With more room, `treetop restore` of a backup from before the flood then has the shipper replay them by name, as it does today, and the shipper can say which logs to keep for that.

The price is that one client can make a branch's lifetime answers incomplete until a retention passes, though with tight bounds for all that is not near the size of the flood.
