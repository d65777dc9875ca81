# Bug 124: a link's first test overflows it (open)

**How it showed.** `TestALinkWithARightRosterDropsNothing` had been replaced by a weaker test ([journal 152](152-auditing-the-tests.md)). It is back as it was first written, and fails.

**Cause.** A long test is one burst, so that a token bucket cannot refill while it runs ([journal 182](182-a-test-of-half-a-second.md)). A slow link drops most of it, and the site's other packets of that half second.

**Fix.** None yet. The earlier test went at the roster's rate and dropped nothing, but took 130 KB of an allowance of 160 KB on the slowest links.

**Test.** `TestALinkWithARightRosterDropsNothing`, which is marked.

**Cost.** None.
