# Bug 1063: refused histories went uncounted again

**How it showed.** `refusals-raise-no-alert` failed again: 119 of 160 histories got 429, and none was counted as refused.

**Found by** a model testing the fixes of outputs.

**Cause.** The fixes of bugs 1011 and 1037 met in a merge. One turned the error into an HTTP problem before the other could tell that it was a refusal. By reading, a refusal for lack of room for replies was not counted either.

**Fix.** A history returns the error as it is, and the route explains it. The route counts its own refusals too.

**Test.** `e2e.TestEveryRefusedHistoryIsCountedAsRefused`. The second kind of refusal has no test of its count.
