# Bug 2228: What a mirror fetched was not counted

**How it showed.** `mirror` fetched 100,000 bytes into the cache, and an exact answer had 2 bytes missed.

**Found by** a model testing the set-up of spools.

**Cause.** The fix of 2220 did not count `mirror` among the directives whose subrequests must be logged.

**Fix.** It is one of them, for the set-up and the keeper.

**Test.** `setup.TestSubrequestsAreLoggedOnlyIfNeededAndHarmless` and `TestWhatWasAlwaysLeftOutIsNoGap`.

**Cost.** A site's first mirror is a gap until the next set-up.
