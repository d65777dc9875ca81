# Bug 1372: an upgraded coordinator missed a revocation by an old one

**How it showed.** In a rolling upgrade from `368bc46`, the old coordinator confirmed a revocation. The upgraded one then counted that machine in exact answers, on real processes.

**Found by** a model testing the operator's tools, by reading.

**Cause.** Bug 980 closed only the roster's record to the releases that take no seat. They write revocations to another, and do not change the head.

**Fix.** The upgrade closes that record too, on the condition that it is still as it was read. So does the move from the earliest prefix. Coordinators of `368bc46` and `713b698` now give 503.

**Test.** `roster.TestAnUpgradeLosesNoRevocationOfACoordinatorThatTakesNoSeat` and `TestTheEarliestEtcdIsMovedOnceAndClosedToItsCoordinators`.

**Cost, and what is left.** One more record in the upgrade's transaction. An invitation at such a coordinator was not tried.
