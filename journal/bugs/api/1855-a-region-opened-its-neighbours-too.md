# Bug 1855: a region opened its neighbours too

**How it showed.** With `Region=north, south` in the console, a click on north opened both.

**Found by** a model testing clients and outputs.

**Cause.** The fix of bug 1035 joins a label's spellings, but the link dropped only the terms that were spelt as on the roster.

**Fix.** It drops them in any letter case.

**Test.** `console.TestASourceReplacesItsLabelInAnyCase`.
