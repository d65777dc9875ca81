# Bug 1050: a path opened every key that starts like it

**How it showed.** With queries ignored, the row `app.js` had 2 kB, and opened a list of 1.402 MB with `app.js.map` and `app.json`. A home page opened its whole host.

**Found by** a model testing the console.

**Cause.** The row led to the path as a prefix.

**Fix.** It leads to the prefix `app.js?`. Any list of such a prefix has a line for the key without a query, which is looked up by itself and opens its drawer.

**Test.** `console.TestAPathOpensOnlyItsOwnKeys`.

**Cost, and what is left.** That line is one more lookup, at snapshots of its own. A lookup by path would give one sum, but needs a new parameter, and a scan of a whole host for a home page.
