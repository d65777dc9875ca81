# Bug 4013: `close` refused more than about 340 branches

**Found by** a model testing the guards.

**How it showed.** Closing 2,400 shops for a holiday failed with "the body must be JSON of up to 4096 bytes".

**Cause.** The route shared its limit with those that name one branch.

**Fix.** Its body may be as long as a roster. Two such requests are served at a time.

**Test.** `TestAWholeFleetCanBeClosedInOneStep`.

**Cost.** None.
