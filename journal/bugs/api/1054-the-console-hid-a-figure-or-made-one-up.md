# Bug 1054: the console hid a figure or made one up

**How it showed.** On a phone, Fleet hid the column by which it was sorted. It gave 0 for a branch that had never counted. A key's drawer said "Cannot convert undefined to a BigInt" if no branch counted one of the fleet's counters. Each load logged a 404 for `/auth/session`.

**Found by** a model testing the console.

**Cause.** The style for phones hid columns by their place in the table of health. The console did not read a group's `nothing_counted`, and expected every counter in an item. The route existed only with a provider.

**Fix.** A phone keeps the chosen column. Both kinds of uncounted figure show as unknown. Without a provider the route gives 204.

**Test.** `console.TestAPhoneShowsTheFigureThatTheFleetIsSortedBy`, `TestTheFleetsTrafficPutsABranchThatGoesAwayFirst`, `TestAPathOpensItsOwnTotalHistoryAndBranches` and `TestTheConsoleLoadsWithoutARefusal`.
