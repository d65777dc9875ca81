# Lines that a full counter kept out were missing from exact answers

**How it showed.** Once a key's `bytes_saved` had reached 2^50, the shipper left its lines out. The answer by `requests` was `exact`, with that key 1,000 too low; only `partly_counted` showed it.
Lines whose sum reached 2^50 within one batch were left out with no sign in answers at all.

**The cause.** The batch was only marked as partly counted, like one from a log without cache statuses, or not at all.

**The fix.** The shipper sends such a batch with `Treetop-Lacks-Keys`, also in a replay. The store keeps the first and the last of them. A window that overlaps those has [unnamed traffic](bug-60-flood-of-urls.md)
of an unknown amount, so the answer lists the branch as full and has no upper bounds. That also covers `(other)` itself reaching 2^50.

**Test.** `TestLinesThatAFullCounterKeepsOutAreNotMissingFromAnExactAnswer`.

**The cost.** A window between two such batches is incomplete too. Batches that a branch took before this fix have no such mark, and stay only partly counted.
