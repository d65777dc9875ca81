# Bug 1060: an unverified list of branches looked sure

**How it showed.** `/v1/branches` said `unverified`, while `treetop branches` and the console's Fleet showed the list with no doubt.

**Found by** a model reading the fixes of outputs.

**Cause.** The fix of bug 1034 used the field only to choose a coordinator.

**Fix.** The table and Fleet give the reason. With CSV it goes to standard error.

**Test.** `display.TestAListOfBranchesSaysThatItIsUnverified` and `console.TestTheFleetSaysThatItsRosterIsUnverified`.
