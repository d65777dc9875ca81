# Bug 1005: a large count in a reused slot crashed a branch

**How it showed.** In the case `reused-slot-crash`, a key counted to 2^50 − 1 in the slot of a forgotten key. The branch died of an index out of range.

**Found by** a model testing a branch's store.

**Cause.** Upkeep went on with a tally whose window began before the retention's horizon. In it the slot had the counts of both keys, which passed the histogram's last level.

**Fix.** Such tallies are dropped before any slot is forgotten, as those of an old edition of the tail are.

**Test.** `store.TestUpkeepAddsNoNewKeyToTheCountOfAForgottenOne`.
