# Bug 3682: a restart raised a rate to the roster's

**How it showed.** A change to the first test moved the random losses of `TestAwkwardLinksKeepTheirShareThroughTakeoversAndRestarts`. A link of 128 Kb/s, with 134 in the roster, then had 50.1% used after its branch restarted.

**Cause.** A remembered rate was taken as a new test's result, and one within 4.5% of the roster's is rounded up to that. A result has headroom for this, but the 128 Kb/s that an untested link is assumed to have has none.

**Fix.** A remembered rate is never raised.

**Test.** `protocol.TestARestartDoesNotRaiseARateToTheRosters`.

**What is left.** With `-links 1500`, link 1138 of that test uses 55.1%, as it did before. It has a queue of 3 s, twice its rate in the roster, and a restart. That was not traced.
