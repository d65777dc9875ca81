# Bug 1050: a path opened every key that starts like it

**How it showed.** With queries ignored, the row `app.js` had 2 kB, and opened a list of 1.402 MB with `app.js.map` and `app.json`. A home page opened its whole host.

**Found by** a model testing the console.

**Cause.** The row led to the path as a prefix.

**First fix.** The row led to the prefix `app.js?`, with a line for the key without a query. That showed no path's sum anywhere.
A row of 1,000 opened a page of 100 and a drawer of 900, and a path with no query opened as empty.

**Fix.** The row opens [a lookup by path](../../decisions/api/2740-a-lookup-by-path.md). Its drawer leads to that list of keys.

**Tests.** `console.TestAPathOpensItsOwnTotalHistoryAndBranches` and `e2e.TestALookupByPathAddsUpItsKeysAndNoOthers`.
