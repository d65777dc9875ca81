# Bug 1854: a list of branches stayed with a cut off coordinator

**How it showed.** With two servers, and the first cut off from every branch, `treetop branches` called them all down.

**Found by** a model testing clients and outputs.

**Cause.** The list's flaws counted no branch that was down.

**Fix.** They count as the unreachable ones of an answer do.

**Test.** `client.TestAListOfBranchesThatAreDownIsWorthAskingElsewhere`.
