# Bug 4102: a renamed counter inherited another's counts by origin

**Found by** a model testing a branch.

**How it showed.** `connect_ms` was sent only for origins, and was then renamed `retries`. `top --of origin --by retries` gave the milliseconds, as exact.

**Cause.** `checkRenamed` looked only at objects to see whether a counter had been used.

**Fix.** It looks at every key space, and the branch refuses to start.

**Test.** `TestACounterThatWasUsedInAnySpaceKeepsItsName`.

**Cost.** None.
