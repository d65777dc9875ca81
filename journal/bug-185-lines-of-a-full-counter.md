# Lines that a full counter kept out were missing from exact answers

**How it showed.** Once a key's `bytes_saved` had reached 2^50, the shipper left its lines out. The answer by `requests` was `exact`, with that key 1,000 too low; only `partly_counted` showed it.
Lines whose sum reached 2^50 within one batch were left out with no sign in answers at all.

**The cause.** The batch was only marked as partly counted, like one from a log without cache statuses, or not at all.

**The fix.** The shipper sends such a batch with `Treetop-Lacks-Keys`, also in a replay. The store keeps the first and the last of them. A window that overlaps those has [unnamed traffic](bug-60-flood-of-urls.md)
of an unknown amount, so the answer lists the branch as full and has no upper bounds. That also covers `(other)` itself reaching 2^50.
Such a batch leaves out every counter, whatever else its producer says. Otherwise tables would show the branch's own sums and ratios as whole.

**Test.** `TestLinesThatAFullCounterKeepsOutAreNotMissingFromAnExactAnswer` and `TestABatchThatLacksKeysHasCountedNoCounterInFull`.

**The cost.** A window between two such batches is incomplete too.
A web client cannot bring it about with the stock counters, short of downloading a petabyte: they count lines and bytes that were sent. It can if a counter of the fleet's own is taken from a header.

**Still open.** The shipper of `368bc46` left such lines out with no mark at all, and kept no record of it. Its folder and its outbox's batch numbers are just those of a log that never had the lines,
and the key's total may be any distance below 2^50. So a branch cannot tell the two apart, and to doubt both would leave no upgraded branch exact.
`TestLinesThatAnOlderShipperLeftOutAreNotMissingFromAnExactAnswer` is marked. A replay by the present shipper marks them.
