# Bug 2466: a refused visit renamed an empty outbox

**How it showed.** York's shipper had had no line yet. It was once started against leeds, which had a shipper of that name, and was refused. York then served requests, and the shipper refused york as another branch.

**Found by** a model testing the fix of [bug 2302](2302-an-empty-outbox-refuses-a-new-name.md), which caused it.

**Cause.** The new name was stored before the check that refused the branch.

**Fix.** An empty outbox takes a new name only from a branch that has neither another sender nor other batches under the shipper's name.

**Test.** `ship.TestAVisitToABranchWithItsOwnShipperRenamesNoEmptyOutbox`.

**Cost.** An empty outbox that is meant for such a branch must still be moved away.
