# Bug 5303: an unproved guess ends with its shipper

**Found by** a model testing the fix of [bug 5300](5300-new-lines-were-passed-over-as-old.md).

**How it shows.** New lines are wrongly passed over as a file that is read again. Before that becomes a gap, the shipper is retired or goes back to 0.3.0. Answers are then exact without them.

**Cause.** The doubt is only in the outbox's state.

**What is left.** The wrong guess that showed it is no longer made, since [bug 5302](5302-a-retry-dropped-a-new-file.md). Lines that come out of order can still cause one. The branch would have to be told of the doubt, as for lines of an unclear layout. That was not tried.

**Test.** `TestAShipperThatEndsForGoodLeavesItsGuessAsAGap`, which is expected to fail.
