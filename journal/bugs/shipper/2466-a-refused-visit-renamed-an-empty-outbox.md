# Bug 2466: a refused visit renamed an empty outbox

**How it showed.** York's shipper had had no line yet. It was once started against leeds, which had a shipper of that name, and was refused. York then served requests, and the shipper refused york as another branch.

**Found by** a model testing the fix of [bug 2302](2302-an-empty-outbox-refuses-a-new-name-open.md), which caused it.

**Cause.** The new name was stored before the check that refused the branch.

**Fix.** That fix is undone, so only a blank outbox takes a new name.

**Test.** `ship.TestAVisitToABranchWithItsOwnShipperRenamesNoEmptyOutbox`.

**Cost.** Bug 2302 is open again.
